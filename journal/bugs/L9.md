# L9: two `pool guardian-key` at once printed two keys, and the file kept one

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Both commands succeeded, and one of the printed keys existed nowhere.

**Cause.** `vault.Create` looked for the file, derived its key for a second, and then renamed over whatever had come meanwhile.

**Fix.** It looks again while it holds the lock of [L2](L2.md). The slower command prints the faster one's key. A hard link would do too, but the file systems of many USB sticks have none.

**Cost.** None. On a file system with no locks, a gap of one write remains.

**Tests.** `TestScriptEveryGuardianKeyThatIsPrintedExists`, `TestOfSeveralCreationsAtOnceOneSucceeds`.

**Attacked.** By reading, and nothing was found. The second look and the rename are under one lock. No file system without locks was at hand.
