# M73: The alarm sleeps through a step of the clock that comes while the loop is at work

**Status.** Fixed. It was a gap in the fix of [M36](M36.md).

**How it showed.** The wall clock was set after the engine had read it, and before the alarm was set. The alarm then slept its whole 9 s, so a snapshot could still lose an epoch.

**Cause.** The alarm looked for steps since it was set, and not since the engine had last seen the clock.

**Fix.** It looks for steps since it last rang.

**Cost.** It may ring once for a step that the engine has seen already.

**Tests.** `TestTheAlarmRingsSoonIfTheWallClockWasSetJustBeforeIt` (`internal/node/operator`) failed before the fix.

**Attacked** by another, by reading. The time is noted before the alarm rings, so no step falls between two looks, and one step rings once. The test fails if the time is noted when the alarm is set.
