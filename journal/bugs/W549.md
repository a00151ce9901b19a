# W549: a second `pool migrate` says that it replaces the hot key, and a revoked key works on

**Status.** Fixed.

Case: repeated-migrate-keeps-revoked-key

**Found by** an outside tester.

**How it showed.** v0.3.0's migration had revived a revoked hot key ([X534](X534.md)). After the upgrade, `pool migrate` printed "A migration replaces the hot key". The vault was unchanged, and `pool resume` with the revoked key exited 0. The control did not run to its end.

**Cause.** `migrateAgain` makes no key, and `sayMigrated` prints the line whenever the folder has the hot key.

**Fix.** On a lane that is open, the command replaces the opening's hot key, before it sends the dead end. It keeps a key in three cases: the guardian has named it since the opening, this folder has made it for a migration, or the lane has a dead end.
An epilogue alone is no evidence, since the thief can write one. Nor is the old log, which lacks a key that only a notice has named.
An offline guardian gets a draft with the new key and the dead end. The command reports a new key only if the folder has made it.

**Cost.** One more record for a pool that v0.3.0 has migrated, and a new backup of `pool.vault`. An empty file, `pool.KEY.migration`, notes the key.

**Test.** `TestNoHotKeyOfTheOldLogOutlastsASecondMigration`, on folders that v0.3.0 has migrated, with the mutant `migrate-keeps-an-old-hot-key`. Also `TestARunThatFinishesAMigrationKeepsItsNewHotKey` and `TestAMigrationThatMadeNoHotKeyReportsNone`.
