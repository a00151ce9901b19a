# S1886: more than f Byzantine members get a validator slashed

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#at-most-f-members-lie-or-run-twice), and that entry has the second reading of the argument below.

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** Two liars of four sign with each of two honest members, whose heads differ, and the chain slashes 8 of 8 validators in virtual time. An operator that runs twice counts as one such member, since each process plans the epoch. So does a colluding spare that an auto-replace policy has seated.

**Why no fix is possible.** Two quorums of 2f + 1 share only f + 1 members. A larger threshold would stop a committee with f dead members. Two copies of a folder that do not hear each other are each the one true operator, for all that they can tell. And nothing shows that a spare will collude.

A copy that runs while its original hangs, is cut off or waits for a node [is no longer this bug](../decisions/one-absence.md). [S3003](S3003.md) has the failovers that the original cannot notice.

**Test.** `TestItTakesTwoLiarsOfFourToGetAValidatorSlashed` and `TestACopyWhoseOriginalRunsUnheardLooksLikeItsSuccessor` pass, and have replaced the marked tests.
