# S561: a keeper with no running worker kept its stamp for any time

**Status.** Fixed.

Case: workerless-keeper-proves-stale-disk, hang-during-start-is-proven

**Found by.** An outside tester, on real processes.

**How it showed.** Three keepers had no program to start for 80 s, while copies of their folders voted elsewhere. Their next workers counted as proven, and 2 of 16 validators voted twice. A worker that hung for 75 s before its engine ran was proven too.

**Cause.** The minute was counted from the running worker's due time, which the keeper cleared when a worker ended.

**Fix.** The minute runs from the last time up to which any worker is known to have run. A worker that waits for its first beacon node counts only while it lives, so workers that keep dying as they start do not keep the stamp.

**Cost.** After a minute with no worker, a start counts as a reboot. So does the restart of a worker that has waited over a minute for its first node.

**Test.** `TestTheKeeperForgetsOnceItsOperatorMayHaveBeenGivenUp`.
