# S560: the keeper proved a start after a hung worker was killed

**Status.** Fixed.

Case: hung-worker-failover

**Found by.** An outside tester, on real processes.

**How it showed.** Three workers hung for under a minute. Copies of their folders voted elsewhere, and were stopped. The hung workers were killed, their successors counted as proven, and planned that epoch again after a reorg: 2 of 12 validators voted twice.

**Cause.** The stamp lasted through any hang of under a minute ([S425](S425.md)). It shows only that this keeper's own workers have not planned.

**Fix.** The keeper forgets when a worker dies over a second overdue, unless that worker has asked for its successor. A keeper of v0.3.0 outlives an upgrade by `splitkey restart`, so under it a new worker ends the stamp itself, if its predecessor was due over five seconds ago.

**Cost.** Such a start counts as a reboot. The shared page has three more fields, and the keeper's protocol is unchanged.

**Test.** `TestTheKeeperForgetsOnceItsOperatorMayHaveBeenGivenUp`, `TestAWorkerEndsTheStampThatAnOldKeeperWouldKeep`, and the model's control `outlivesWorker`.
