# S26: restored members sign again if over f witnesses have lost the change, and all who know of it are off

**Status.** Open. It is what the fixes of [S1](S1.md), [S3](S3.md) and [S17](S17.md) have left. By reading, c99aaf23 had this too: restored members there asked no witness at all.

**How it showed.** The four members were the pool's witnesses, and nobody lied. One was down during a move, and one was off afterwards. The other two came back from whole folders of before it.
The three cleared each other, signed beside the new members, and all 8 validators were slashed. After a stop they voted over the exported history.
After a second import, three restored members voted six epochs before the end of its history. By the model, a lying witness can stand for a restored one.

**Cause.** The clearing believes 2f + 1 witnesses. Here none of those has the entry, and the old logs name nobody else who could tell.

**Fix.** None. Those who run see just what they see when one member is dead and three restart, so [no rule can close it](../../model/clearing/README.md#what-no-rule-can-close) and still bear that.
To wait for all four would let one dead member stop its committee at the next restart. That argument is on paper, and the model's `assumption` cases show only that the present rules break.
A lead for the move alone: the new members were running, and the old logs had their addresses. To ask every operator would catch that run, but not one in which they are away.

**Cost.** None so far.

**Tests.** Marked as expected to fail: `TestTwoRestoredWitnessesOfFourDoNotSignBesideTheNewMembers`, `TestTwoRestoredWitnessesOfFourSignNothingAfterAStop` and `TestThreeRestoredWitnessesOfFourKeepToASecondImportsHistory` (`internal/lab/virtual`).
