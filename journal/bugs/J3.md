# J3: The project's judges excuse these bugs

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** The project's judges passed `c99aaf23` while it could slash, because they excuse some bugs or never draw them.

**Cause.** The simulation has `succession.excuses`, which even skips the check for slashing (S1), `failedAfterGoAhead` (M4), `membersFor` (M1) and `mayBeLockedOut` (M8; seed 7000000023 fails without it).
The histories have `caseTooManyForgot` (S1). The lab's liars also tell none of the lies of C1, C5 and M5. Those of M2 and M3 are `how: repeat_packets`.

**Narrowed for S1.** The simulation now plays the witnesses, and its members need a clearing. `succession.excuses` covers only a promise that its pool has stretched further than a key manager allows: one for a later epoch than the next, or one under the certificate's epoch.
The mutant `a-start-clears` shows that it finds S1. `TestHistoriesOfRestores` asks the witnesses with the product's code, and excuses no lost limit. It finds that mutant in 2 of its first 12 histories, and nothing in the product in its first 20.
The other histories have wrong clocks, takeovers and stops, but no clearing. So they still have `caseTooManyForgot`.

**Narrowed for [M8](M8.md).** `mayBeLockedOut` now excuses only a validator for which 2f + 1 members, liars included, have planned with the higher source, so that a signature may exist. Seed 7000000023 is such a case: two honest members and the liar of four were misled.
With M8 planted again, the narrow excuse let seed 7000000185 fail.

**Removed for M4.** `failedAfterGoAhead` is gone. The simulation now also requires the large blocks that the audit excuses beside a liar, and its liars tell M5's lies.

**Lead.** Narrow each excuse to what was shown impossible, with the fix of its bug.

**Done so far.** The audit's exit code follows the scenario format, which exempts first slots (W2). It now lists an old or unknown target of such a slot beside its verdict: `TestATargetThatIsNoBlockIsReportedInAnEpochsFirstSlotToo`.

**Tests.** Marked as expected to fail: `TestTheJudgeCallsNoHonestMemberFaultyForALostLimit` (`internal/lab/histories`). It shows `caseTooManyForgot`. `TestTheJudgeExcusesNoBlockThatWasLostWithItsLeader` passes.
