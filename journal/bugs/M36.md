# M36: A snapshot of over 7 s sleeps through its clock's correction, and loses an epoch

**Status.** Fixed. It was [known](../decisions/date-header.md#a-later-finding-a-snapshot-that-sleeps-through-its-own-correction) at `c99aaf23`.

**How it showed.** A snapshot was resumed near an epoch's edge, and its clock was put right before the edge. By its own clocks the edge was far, so it slept on. It noticed the step only in the next epoch, and had no plan for that.

**Cause.** The operator's alarm runs on the monotonic clock. `core/recovery` looks at the wall clock often only near the edge, which is as far off as the snapshot is old.

**Fix.** The alarm of a real process sleeps for 250 ms at a time, and rings early if the wall clock has been moved. The engine is woken only then. No rule has changed.
The simulation has an alarm of its own, which still sleeps on.

**Cost.** An idle operator reads its clocks four times a second.

**Tests.** `TestTheAlarmRingsOnTimeOrSoonAfterTheWallClockIsSet` (`internal/node/operator`). No test resumes a real snapshot.

**Attacked.** By running. The alarm missed a step that came while the loop was at work: [M73](M73.md).
With the fix taken out, its tests fail.
