# W2: One liar gets a target signed that no honest node names

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One liar gets a target signed that no honest node names, in an epoch's first slot. The audit exempts that slot, so no scenario sees it. Breaks P19 of [the promises](../evidence/promises.md).

**Cause.** `duty.View.FirstHand` takes the node's last two heads as targets, even against the proposal's own reports.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestALiarCannotHaveATargetSignedThatNoHonestNodeNames` (`internal/core/engine`).
