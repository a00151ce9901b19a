# J3: The project's judges excuse these bugs

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** The project's judges passed `c99aaf23` while it could slash, because they excuse some bugs or never draw them.

**Cause.** The simulation has `succession.excuses`, which even skips the check for slashing (S1), `failedAfterGoAhead` (M4), `membersFor` (M1) and `mayBeLockedOut` (M8; seed 7000000023 fails without it).
The histories have `caseTooManyForgot` (S1), and the audit exempts first slots (W2). The lab's liars also tell none of the lies of C1, C5, M2, M3 and M5.

**Lead.** Narrow each excuse to what was shown impossible, with the fix of its bug. The audit's exit code follows the scenario format, which exempts first slots. So the audit can only report such a target beside its verdict.

**Tests.** Marked as expected to fail: `TestATargetThatIsNoBlockIsReportedInAnEpochsFirstSlotToo` (`internal/lab/audit`). It shows the audit's excuse. No test shows the others yet.
