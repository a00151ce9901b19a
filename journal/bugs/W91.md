# W91: `status --can-stop` says yes, although a validator stops without the operator

**Status.** Fixed.

**Found by** a tester of the core and a tester of the operator's tools, each with real processes.

**How it showed.** The command exited 0, the operator stopped, and a validator lost its votes. That happened beside a member that lacked this one share, after a restore or a `pool refresh --without`;
after a restart beside a member whose beacon node was dead; and after a move to a member that died before its first vote. In the first case the status had no `brink` either.
Breaks P55, P57 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** A peer had one conduct, that of its last attestation for any validator. A peer that had not been seen yet counted as well. Only the present epoch's committee was judged.

**Fix.** The tracker keeps each validator's last attestation. The advice counts on a member only if it was there, with the shares that sign during the absence, in this epoch or the last.
If too few are left, it says no, and says that it does not know. A validator that is on no list of attesters needs no such evidence.
A tester got round that: a fellow that had restarted with a dead node still counted by its last attestation. So a new link ends what was seen of that member.
One vote serves all of a committee's validators in a slot, and so can hide a missing share. So an operator also says in its profile that it lacks shares, and the advice then does not count on it.
`brink` counts a member that misses one validator twice, and attests for another in between.

**Cost.** The answer is no for up to two epochs after a start, ours or a fellow's, and after a resharing, so a rolling restart that obeys it is slower. It is no at all the fellows of a member that lacks any share, in whichever pool, if they have no other member to spare.
The profile has a new optional field, which tells that one fact to peers of every pool.

**Two more ways**, which were first only named here. A fellow's restart was missed if it lay between its vote and the slot's end, when we settle that duty. A new link now ends the sightings of its own slot too.
And v0.1.0 never says that it lacks a share. So a fellow now counts only if its profile says that it is [sound](W111.md). An upgraded operator whose committees need fellows on v0.1.0 is told no until they are upgraded.

**Limits.** A member that has lost an entry of the pool's log, and the share that came with it, knows of neither until it has the entry again. `brink` sees a missing share only in a slot that the validator has to itself.

**Tests.** `TestNoStopIsFreeBesideAMemberThatLacksOneShare`, `TestARestartedOperatorDoesNotTakeAnUnseenPeerForWell`, `TestAFellowThatHasRestartedCountsOnlyOnceItIsSeenAgain`, `TestAFellowThatRestartsInTheSlotOfItsVoteCountsOnlyOnceItIsSeenAgain`, `TestAStopCountsOnlyOnFellowsThatSayTheyAreSound`, `TestAStopIsJudgedByTheCommitteeThatComesNext` and `TestAValidatorThatIsNotActiveHoldsUpNoStop`.
`TestAnOperatorKnowsWhenItCanStop` wanted a yes when 12 of 16 validators had never attested. It now wants a no there, and asks its other questions an epoch later.

**Attacked**, with real processes, and **got round** at `9ffb00ba`. A fellow restarted with a wrong address for its node, between two attestations. Its older attestation still counted, so the answer was yes, and the stop lost the vote, 4 times of 4. With a sound node, or with no stop, it landed.
A fellow's plain restart, also over an epoch's edge or from a backup, cost no vote. The answer was yes again after a creation, an import, an exit and a move. A lost share of an exited key kept it at no, until that key was refreshed.

**Attacked** afterwards, with real processes. In two rolling upgrades from `c99aaf23` behind NAT, every operator got its yes, and no vote was lost. After a fellow's restart, the yes came again within about an epoch. A restart in the very slot of a vote was not aimed at, and an upgraded operator was not asked beside old fellows: those were only read.
