# W585: `splitkey restore` called a sound backup from a pipe no vault

**Status.** Fixed.

Case: restore-calls-a-piped-backup-damaged

**Found by.** An outside tester, on real processes.

**How it showed.** `splitkey restore <(gpg -d backup.gpg)` said that the file "does not begin as a vault does".

**Cause.** It read the path twice.

**Fix.** It reads once, and opens the bytes that it will write.

**Cost.** None.

**Test.** `TestABackupIsRestoredFromAPipe`.
