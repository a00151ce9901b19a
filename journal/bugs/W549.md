# W549: a second `pool migrate` says that it replaces the hot key, and a revoked key works on

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: repeated-migrate-keeps-revoked-key

**Found by** an outside tester.

**How it showed.** v0.3.0's migration had revived a revoked hot key ([X534](X534.md)). After the upgrade, `pool migrate` printed "A migration replaces the hot key". The vault was unchanged, and `pool resume` with the revoked key exited 0. The control did not run to its end.

**Cause.** `migrateAgain` makes no key, and `sayMigrated` prints the line whenever the folder has the hot key.

**Fix.** Not tried. The command could print the line only after a new opening, and advise `pool hot-key` otherwise.

**Cost.** None.

**Test.** Marked as expected to fail: `TestAMigrationThatMadeNoHotKeyReportsNone`. It checks only the report, for a folder whose key is unchanged, and runs no migration.
