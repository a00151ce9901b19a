# L1641: after an exchange, v0.3.0 wrote a second deposit for the same batch

**Status.** Fixed once more than f members have upgraded. Open if the pool's program, its store and a threshold of the members are all old. Found by an outside tester. Cases: old-program-makes-the-outranked-try, and a developer's old-backup-makes-the-outranked-try. No release has it.

**How it showed.** A delegated batch exchanged a dead member, which came back. v0.3.0 repeated the batch in that folder, made the outranked try too, and called its deposit new.

**Cause.** v0.3.0 takes the tries of [P911](P911.md) for different validators, and makes each whose order the store has noted.

**Fix.** A member signs a first deposit only for the try that leads in its final log, whoever asks. For members on v0.3.0, the store shows v0.3.0 no try after an exchange: the first one's note moves to `ordered-here.json`, and a later one's has a form that it does not know.

**What is left.** v0.3.0 runs with a copy of the store from before the exchange, and a threshold of the first try's members run v0.3.0. Only the guardian can withdraw that try from the log that they read. The pool could refuse to exchange until the members say that they have upgraded. That needs a new field in their greeting, and brings [P911](P911.md) back for them. There was no time to try it.

**Cost.** If the earlier try stays the validator after all, another folder that shares the store may lack its note. The folder that began the exchange then has to finish it. v0.3.0 finishes no later try, and its repeat of such a batch fails with `incomplete`. From an earlier copy it still deals the outranked key, which then keeps its seats and has no deposit.

**Test.** `TestMembersSignTheDepositOfOnlyOneTry`, with the mutant `outranked-try-gets-a-deposit`. These check the store's notes, and do not run v0.3.0: `TestTheStoreKeepsNoOrderOfAnOutrankedTry`, `TestALateWinnersRivalIsNeitherMadeNorFunded` and `TestALateSwitchLeavesAnEarlierReleaseNoRivalToMake`. Expected to fail: `TestAnEarlierCopyOfTheStoreLeavesAnEarlierReleaseNoRivalToMake`.
