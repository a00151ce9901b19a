# C575: a keystore with odd scrypt parameters crashed `pool import`

**Status.** Fixed.

Case: keystore-outgrows-its-bound

**Found by.** An outside tester, on real processes.

**How it showed.** With n = 2 and r = 2^22, the check counted 1 GiB, and scrypt took 2.5.

**Cause.** The bound covered only scrypt's table, and not its 128 r (p + 2) bytes of blocks.

**Fix.** r times p is at most 65,536. Real keystores have 8.

**Cost.** None.

**Test.** `TestNoKeystoreTakesMuchMoreMemoryThanItsTable`.
