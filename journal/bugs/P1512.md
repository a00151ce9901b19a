# P1512: an upgrade's restart took the shell's password for the worker's

**Status.** Fixed. Found by an outside tester. Case: restart-takes-the-shells-password. No release has it.

**How it showed.** With the pool's `SPLITKEY_PASSWORD_FILE` in the shell, a sound restart was refused.

**Cause.** The check of [M1541](M1541.md) put that variable before the worker's own file.

**Fix.** Only the caller's flag comes first.

**Cost.** None.

**Test.** `TestAnUpgradeGoesByTheWorkersPasswordAndNotTheShells`.
