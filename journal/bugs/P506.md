# P506: members forgot a halt that was not final

**Status.** Fixed.

Case: halted-key-restart-before-final

**Found by** an outside tester.

**How it showed.** Their execution nodes went down before the migration was final. After a restart and a true vouch, the key landed 5 of 5 attestations.

**The cause.** The halt was only in the copy of the log, and only final records are stored.

**The fix.** `sharedb.Follow` supersedes the key's shares as soon as the head shows the halt. It does the same for a share of the old log that the opened log lacks.

**The cost.** A halt also ends sync duties, and outlasts a reorg of the opening. The operator counts the key as handing over. No format changes.

**Tests.** `TestAnOpeningAtTheHeadEndsHaltedAndUnloggedSharesInTheVault`, the control `haltInMemory`, and the mutants `halt-stays-out-of-the-vault` and `unlogged-share-outlasts-the-opening`.
