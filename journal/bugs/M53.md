# M53: Beside a node that cannot check it, a false sum can still be signed

**Status.** Fixed. It is what the fix of [M13](M13.md) left.

**How it showed.** One member of 4 offered false sums, and only one other had any. One node refused to name the voters, and the others took 200 ms. Of 79 contributions 19 were lost, and 2 of 32 aggregates.
Broke P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** The member whose node refuses votes at once. With the leader that made f + 1 votes, which the others followed before their own checks had ended.

**Fix.** Only f + 1 *first* votes stand in for a member's own check (`qbft.Checking`, `model/sums.pml`). A quorum for a false sum then needs f + 1 honest members whose nodes cannot check it in time.
A leader that has passed a sum unchecked proposes its own, if it has one. No frame has changed. A member of an earlier build still follows any f + 1 votes, and so counts as one that cannot check.

**Why no rule does better.** Let the nodes of A and B be unable to check. C and D offer different sums, and each calls the other's false. Either may be the liar, and A and B see the same in both cases.
So they can only sign one unchecked, or none. Every node drops a false sum, so to sign none is never better. That case has three faulty members of four.

**A wrong guess.** We first had a member whose node refuses wait until the check's time was over. Where all nodes refuse, on far links, none of 32 aggregates then landed, against 18.

**Cost.** Where fewer than f + 1 nodes have the same sum, a round now waits for the quorum's slowest check, which is cut off after half a round. Before, it waited for f + 1 votes.

**Tests.** `TestANodeThatCannotCheckASumLetsNoFalseOneThrough` (`internal/lab/virtual`), `TestOnlyFirstVotesStandInForACheck` (`internal/core/qbft`).

**Attacked.** `TestOnlyFirstVotesStandInForACheck` fails with the fix taken out. By reading, the first votes in a proposal's reports are signed, so f + 1 of them include an honest one. A member that missed a round checks the sum when it is proposed again.
