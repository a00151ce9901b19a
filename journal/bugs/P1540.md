# P1540: a pool's log outgrew its room

**Status.** Fixed. Found by an outside tester. Case: pool-log-outgrows-its-room.

**How it showed.** With `pool_log_mib: 1`, an operator's copy reached 1,058,041 bytes. In our own test, 80 records of a stranger with the longest seals took it to 1,320,160, and it was not called full.

**Cause.** The check left out the next record. And of the records that were not saved yet it counted only the bodies, not their seals and frames.

**Fix.** It counts all of these, and refuses a record that might not fit.

**Cost.** A log is full up to one record sooner, which is 80 KiB at most.

**Test.** `TestAFullLogStaysWithinItsRoom`, `TestFramingBoundsTheLargestRecord`.
