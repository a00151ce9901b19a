# S1346: a second import with a late handover forgave the old client's vote

**Status.** Fixed.

Case: late-second-import-forgives-a-vote

**Found by.** An outside tester, on real processes.

**How it showed.** Finality stopped for three epochs after a second import's switch. The old client voted in the check's first epoch, paused, and returned: a double vote. With an old source, the pool's first vote surrounded that client's last.

**Cause.** The check began after the true handover. But the first epoch in which a vote might be the committee's own, and the least source, went by the planned one.

**Fix.** Both go by the member's own certificate. A check that begins late for any other reason, and passes over votes that may be the committee's own, now raises the least source to cover them.

**Cost.** If the other members have a certificate for an earlier epoch, a member can take their votes for a stranger's. It then signs no more until a refresh or another import. After a restore from before the check, a key waits until the chain has justified a recent epoch.

**Test.** `TestACheckAfterALateHandoverForgivesNoVoteOfItsFirstEpoch`, `TestNoVoteAfterALateHandoverSurroundsOneFromBeforeTheCheck`, `TestNoVoteSurroundsOneThatACheckHasTakenForOurOwn`, the model's control `opensAsPlanned`, and the mutant `import-check-opens-as-planned`.
