# M12: f liars use up the rounds

**Status.** Fixed, by one design with [M4](M4.md) and [M5](M5.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Stalling leaders in a row lost up to a tenth of the blocks in committees of 7 to 13. One liar with two offers lost a Gloas block. Two liars of 7 lost an empty slot's votes. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** Each step of a proposal's round had a timer of its own, so a leader that was late at each got their sum. A member left a round at once if it objected to the block, and with f liars that ended the round.
And the votes' budget took every round that was passed over for a faulty leader's.

**Fix.** One rule, in `engine/turns.go` and `model/turns.pml`: the end of the time belongs to the (f + 1)th leader, and the first f share the rest. A round ends with its turn, whatever step it has reached.
A turn is never shorter than an honest round's first two steps. A round uses up one of the f turns only if its failure points at its leader: not if the leader of a vote was passed over and has voted since, if the block was outbid, or if it was the only large one.
A member that objects to a block stays for the others' votes, unless over 2f offers outbid it, it has a flaw, or its leader has left the round. Only rounds that count make the timers grow.
Our first try counted no leader that was passed over. That shortened the honest round after two silent liars, and the slowest duty of `far.yaml` in virtual time went from 1,624 to 2,002 ms.

**Cost.** Where little time is left, an honest leader on a cold link loses its round sooner than before. An outbid block can cost a timer, where it cost only a round change.
In `stalling-leaders-of-seven` the slowest block lands only some 40 ms before its deadline. What is left when not even f shortest turns fit is [M27](M27.md).

**Tests.** `TestFoundScenariosPassTheAudit/stalling-leaders-of-seven` and `-of-ten`, and `TestTheBriefsShareOfDutiesLands/stalling-leaders` (`internal/lab/virtual`).
`TestFStallingLeadersLeaveTheNextOneItsTime`, `TestALiarThatTellsTwoOffersCannotLoseAGloasBlock`, `TestNoLiarsOffersLoseAGloasBlock` and `TestTwoLiarsCannotUseUpASlotAfterAnHonestLeaderWasPassedOver` (`internal/core/engine`).

**Attacked** together with [M4](M4.md).
