# W65: a damaged store of a pool is called a bad disk, if a write is the first to meet the damage

**Status.** Fixed.

**How it showed.** In [the drawn histories](J3.md), seed 2,000,043. Some bits of `pool.db` were flipped. The command failed with "check the disk", and did not say that the file can be moved away.

**Cause.** Only a failed read counted as damage.

**Fix.** A write that SQLite refuses as malformed counts too.

**Cost.** None.

**Tests.** `TestAWriteToADamagedStoreSaysToMoveItAway`.

**Attacked.** Its test fails with the fix taken out. Nothing else was tried.
