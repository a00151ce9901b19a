# L1641: after an exchange, v0.3.0 wrote a second deposit for the same batch

**Status.** Fixed. Found by an outside tester. Cases: old-program-makes-the-outranked-try, and a developer's old-backup-makes-the-outranked-try. No release has it.

**How it showed.** A delegated batch exchanged a dead member, which came back. v0.3.0 repeated the batch in that folder, made the outranked try too, and called its deposit new.

**Cause.** v0.3.0 takes the tries of [P911](P911.md) for different validators, and makes each whose order the store has noted.

**Fix.** A member signs a first deposit only for the try that leads in its final log, whoever asks. [The gates](../decisions/pool-gates.md) do the rest. An upgraded member makes no key for an earlier pool program, and a key needs every member. So the pool exchanges a member only once over f of the first try's members greet it with version 6: one of them is honest.

**What failed.** At first the store hid the tries from v0.3.0: the first one's note moved to `ordered-here.json`, and a later one's had a form that it did not know. A copy of the store from before the exchange defeated that, and so would it any mark on the folder. That code is gone.

**Cost.** Until enough members have upgraded, a batch with a dead member waits, as in [P911](P911.md).

**Test.** `TestMembersSignTheDepositOfOnlyOneTry`, `TestAnOperatorChangesNothingForAnEarlierPoolProgram` and `TestNoMemberIsExchangedWhileAnOldPoolProgramCouldMakeItsTry`, with the mutants `outranked-try-gets-a-deposit`, `old-pool-is-obeyed` and `exchange-beside-old-members`.
