# L1081: a restart dropped the only good copy of a vault whose first two pages were damaged

**Status.** Fixed.

Case: restart-drops-the-only-good-vault

Case: vault-cut-in-its-first-page-is-not-mended

**Found by.** An outside tester, on real processes.

**How it showed.** The vault kept its first line, and lost the rest of its first two pages. The operator mended nothing, took a restart, and never started again.

**Cause.** The check of [L581](L581.md) guessed from single pages whether a file was ours, and left every other alone.

**Fix.** A file is now damaged unless it is as we saved it, or opens whole as a start would open it. `splitkey restart` mends first, and refuses any vault but the one that we saved.

**Cost.** Of a vault under another password or salt, only the header can be checked. To go back to another vault takes a stop and a start.

**Test.** `TestEachFileThatWouldNotOpenIsDamaged` and `TestARestartLeavesTheNextWorkerItsVaultAndItsPools`.
