# M190: With `two_steps` on, a lone block can cost an attestation

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is why the setting is off by default.

**How it showed.** One to f members mark the slot's block, f + 1 members' nodes do not import it by the deadline, and the rest are silent. No value gets a quorum. Nothing is slashable.

**Cause.** The markers cannot tell whether the silent members have marked too, and decided. The others cannot tell the block from a liar's invention.

**Lead.** None that keeps agreement: see [two-steps](../decisions/two-steps.md). A lag that lasts turns the marks off from the next slot.

**Tests.** Marked as expected to fail: `TestALoneMarkedBlockThatNeverSpreadsCostsNoDuty`. `TestALoneMarkedBlockLandsOnceItSpreads` and `TestALastingLagCostsNoDutyAfterItsFirstSlot` pass (all `internal/core/engine`).
