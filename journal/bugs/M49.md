# M49: the calls to bystanders had each operator read its idle log again and again, and a liar could draw the log without end

**Status.** Fixed. It came with the fix of [S26](S26.md).

**How it showed.** In tests of the log's keeper. A call that found nothing new had the bystander read its whole log from the disk.
For 40,000 validators `BenchmarkReadingALargeLog` took 0.45 s and 25 MiB for that, and 1.4 s and 32 MiB after one refresh, on a busy machine. Each operator gets up to eight such calls in an epoch, and a log is idle after a minute.
And a former fellow that named two heads in turn was offered a log of two entries 2,000 times in one call. An offer has up to 512 KiB.

**Cause.** A standing was always read from the log. And the offers ended only if the other's head stood still.

**Fix.** An operator that is no witness tells another operator its head and its notices from the summary that stays in memory. One call offers at most twice as many entries as the log has.

**Cost.** None. A lying former fellow can still draw that much in each of its turns, as any reader can fetch it.

**Tests.** `TestACallThatFindsNothingNewLeavesABystandersLogOnTheDisk` and `TestAFormerFellowThatNeverCatchesUpIsNotOfferedTheLogWithoutEnd`. Both failed before the fix.

**Attacked.** Only by reading, which found nothing. With either half of the fix taken out, its test fails.
