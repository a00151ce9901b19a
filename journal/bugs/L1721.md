# L1721: an operator on an old disk replaced the only backup with a sighting

**Status.** Fixed.

**Found by.** An outside tester, by reading. No run of `splitkey backup` has shown it. The test was written with the fix, and compares a key manager's vaults.

**How it showed.** A member sees an import live. Its vault from before the sighting counted as outdating the one with it. So after a rollback `splitkey backup` would replace the file, and `splitkey restore` would find nothing to do.

**Cause.** The fingerprint counted a sighting, and `Contents.Outdates` did not.

**Fix.** A vault outdates no copy with a sighting while its own check of that import still runs. If it has passed the key, it outdates only a sighting that 2f + 1 verdicts can have overruled. A restored member that has passed the key before its next backup looks the same, which is [S961](S961.md).

**Cost.** Such a backup fails until the file is restored or moved away.

**Test.** `TestAVaultThatHasForgottenASightingOutdatesNoBackupWithIt`. It fails with the fix taken out, which is the mutant `backup-forgets-a-sighting`.
