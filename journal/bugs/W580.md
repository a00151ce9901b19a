# W580: a repeated import gave no warning when a reorg delayed its switch

**Status.** Fixed.

Case: repeated-import-denies-a-delayed-switch

**Found by.** An outside tester, on real processes.

**How it showed.** The repeat said that the import was withdrawn or dropped, with no word that the key may sign. The next block took the same transaction, and the key attested.

**Cause.** Only a job that had sent its own switch counted as one whose switch may yet land.

**Fix.** Each job whose switch was ever in the log counts so.

**Cost.** None. The repeat still fails, and does not wait for the next block.

**Test.** `TestARepeatWhoseSwitchAReorgDelaysSaysThatTheKeyMaySign`.
