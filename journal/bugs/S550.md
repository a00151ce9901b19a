# S550: an operator that restarts with no execution node stops no image of v0.2.0

**Status.** Fixed.

Case: dead-end-forgotten-at-restart

**Found by** an outside tester.

**How it showed.** A pool migrated with a dead end, and moved six keys. The four new members restarted in turn with no execution node, and signed on. Three images of v0.2.0 started beside them, and all six keys were slashed. That was one run, with no finished control. Unlike in [S545](S545.md), the upgraded operators were up, and the images knew them.

**Cause.** `readings.deadEnd` is only in memory. `scout` sets it, and runs only after a node has answered.

**Fix.** The keeper scouts its saved records whenever it loads them, before it answers anybody. That takes no node, and no new file.
An operator that has never had the epilogue as final has nothing to show after a restart, and counts as away: see [S545](S545.md).

**Cost.** Loading a migrated pool reads its records up to the dead end. The first reading did that before.

**Test.** `TestTheDeadEndOutlastsARestartWithNoExecutionNode`, and the mutant `dead-end-needs-a-node`.
