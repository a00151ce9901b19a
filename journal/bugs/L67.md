# L67: a log that was put back under a running operator got a gap, and could never be read again

**Status.** Fixed.

**Found by** a tester of old disks and damaged files, with real processes.

**How it showed.** `pools/` was put back from a backup while the operator ran, and the pool logged one entry. From then on that operator could not read the pool's log, across restarts. Its status said that it was ready, and `doctor` exited 0.
Beside one dead member, its next restart stopped all 8 of its validators for good. Nothing was slashable.

**Cause.** An entry was appended to whatever file was there. A damaged frame was cut off at the next reading, but a whole entry that did not follow was not. And no concern stood for a log that cannot be read.

**Fix.** In `node/logkeeper`.

- Before it appends, an operator compares the file's size with what it has written. If they differ, or an entry is not where it was, it reads the log again, which a witness counts as a start, and fetches the rest.
- Until it has those entries again, it hands nothing over and ends no doppelganger check.
- A log is kept up to its first entry that does not follow, so the files that have a gap mend themselves.
- The status warns of `pool_log_damaged` for any other log that cannot be read.

**Cost.** One more look at the file for each entry. The entries behind a gap are given up, as those behind a damaged frame are. No format changes, and the status has one more field.

**Limits.** The change shows only with the next entry or reading. `doctor` does not read the logs of a stopped operator.

**Tests.** `logkeeper/damage_test.go`, which fails without the fix, and a case of `TestEachFaultShowsInEachView`.

**Attacked** afterwards, with real processes. With real processes, `pools/` was put back under one and under all four running operators, and the log was deleted under two. Each time three refreshes went through, and the keys signed on after a restart beside a dead member. The first command warned that its mandate had not reached those operators, and succeeded.
