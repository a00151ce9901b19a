# L1641: after an exchange, v0.3.0 wrote a second deposit for the same batch

**Status.** Narrowed: the case is fixed. Found by an outside tester. Case: old-program-makes-the-outranked-try. No release has it.

**How it showed.** A delegated batch exchanged a dead member, which came back. v0.3.0 repeated the batch in that folder, made the outranked try too, and called its deposit new.

**Cause.** v0.3.0 takes the tries of [P911](P911.md) for different validators, and makes each whose order the store has noted.

**Fix.** Before the next try is ordered, the earlier one's note moves from the store to `ordered-here.json`, which v0.3.0 does not read. If a late switch lets the earlier try win, its rival's note moves before the deposit is written.

**What is left.** By reading, v0.3.0 still makes the other try with a copy of the store from before the exchange, or between a late switch of the earlier try and its deposit. Only the guardian can withdraw a try from the log. The upgrade has a step for it.

**Cost.** If the earlier try stays the validator after all, another folder that shares the store may lack its note. The folder that began the exchange then has to finish it.

**Test.** `TestTheStoreKeepsNoOrderOfAnOutrankedTry` and `TestALateWinnersDepositTakesItsRivalFromTheStore`. `TestALateSwitchLeavesAnEarlierReleaseNoRivalToMake` is marked as expected to fail. They check the store's notes, and do not run v0.3.0.
