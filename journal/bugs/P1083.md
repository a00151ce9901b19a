# P1083: `splitkey backup` replaced a sound backup by one with a damaged pool definition

**Status.** Fixed.

Case: backup-takes-a-damaged-definition

**Found by.** An outside tester, on real processes.

**How it showed.** The backup said nothing, and its restore failed.

**Cause.** The files were enclosed unread.

**Fix.** A definition that does not load is taken from the backup that is replaced, or else left out. The command warns either way, and still saves the shares.

**Cost.** One check of each definition. The other enclosed files are still copied as they are.

**Test.** `TestABackupTakesNoDamagedDefinition`.
