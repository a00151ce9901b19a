# L13: A new guardian stranded a key that a takeover had dropped

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The owner changed the guardian before `pool apply --dropped`. The key's sharing never came back, and the key could not exit.

**Cause.** A move was ordered again only if the present guardian had signed its dropped mandate.

**Fix.** The command shows the moves, and the present guardian signs them. It still refuses a branch that leaves the log before a change of guardian which came before the takeover, since a thief of the old keys can make that up. See [the gate](../decisions/takeover-gate.md).

**Cost.** Once the guardian has been replaced, a dropped entry comes back only while over f witnesses have it or are silent. Name other witnesses if they lack it.

**Tests.** `TestANewGuardianStrandsNoKeyThatATakeoverHasDropped`, `TestABranchOfAReplacedGuardianChoosesNoMembersAndBlocksNothing`.

**Attacked.** Broken, worse than at c99aaf23, and fixed again. A thief of a guardian that was replaced after a takeover made up a branch with three former witnesses.
It stopped every command, and `pool apply --dropped` offered only to retire the honest members and give the key to the thief's. An entry from before a change of guardian now counts for nothing once 2f+1 witnesses say that they never had it.
Test: `TestAGuardianThatWasReplacedAfterATakeoverMakesUpNoDroppedEntries`. While over f witnesses lie or are silent, such a branch is still shown. It can also hold a key that is yet to be imported.
