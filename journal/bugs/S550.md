# S550: an operator that restarts with no execution node stops no image of v0.2.0

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: dead-end-forgotten-at-restart

**Found by** an outside tester.

**How it showed.** A pool migrated with a dead end, and moved six keys. The four new members restarted in turn with no execution node, and signed on. Three images of v0.2.0 started beside them, and all six keys were slashed. That was one run, with no finished control. Unlike in [S545](S545.md), the upgraded operators were up, and the images knew them.

**Cause.** `readings.deadEnd` is only in memory. `scout` sets it, and runs only after a node has answered.

**Fix.** Not tried. The keeper could scout the saved records as it loads them.

**Cost.** None.

**Test.** Marked as expected to fail: `TestTheDeadEndOutlastsARestartWithNoExecutionNode`. It shows the lost dead end, and not the slashing.
