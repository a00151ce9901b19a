# M185: A committee that restarts while its switch is overdue signs nothing until the handover

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**What happens.** A move is logged, finality stops, and over f members restart once its first epoch is near or past. Their views show the switch, so they are not cleared, although nobody has handed over.
[The eleventh check](../evidence/eleventh-check.md) lost 18 eligible votes in that way.

**Why it is not fixed.** A restored member cannot tell from the log whether it has handed over. Views that also showed the switch not to be final might clear it, since a handover needs finality. A lagging node shows the same, and that rule was not searched.

**Tests.** Marked as expected to fail: `TestACommitteeThatRestartsWhileItsSwitchIsOverdueSignsOn` (`internal/lab/virtual`).
