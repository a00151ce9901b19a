# M857: sums were lost in short slots, beside a dead member and clocks that differ

**Status.** Fixed. Found by an outside tester. Case: aggregates-lost-in-short-slots.

**How it showed.** With 4 s slots, one dead member and two clocks 340 ms off either way, 14 of 30 aggregates and 1 of 9 contributions landed.

**Cause.** The three live members share 320 ms of the sums' second. When their nodes' sums differed, they spent 100 ms waiting for the dead member's vote, and as much for its round.

**Fix.** For a sum, a member waits neither for the vote nor for the round of a peer that has sent it nothing in the slot. That holds for at most f peers. It changes only when a round is left, which never bears on safety.

A first try skipped that round only after a split. In virtual time it took the aggregates from 29 of 34 to 28 of 31: members that had timed out still entered the dead leader's round.

**Cost.** A round change, if a peer's first frame of a slot is a late vote on a sum that the others differ on.

**Test.** `TestSumsLandInShortSlotsWithADeadMemberAndClocksApart`, `TestASplitIsLeftForTheRoundAfterASilentLeaders`.
