# M10: One stale `Date` header counts as a start

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One stale `Date` header counts as a start, and at an epoch's edge costs the epoch. Breaks P4, and P17 of [the promises](../evidence/promises.md).

**Cause.** `nodeClock.hasJumped` fires when a node only returns to where we expected it. Every snapshot that is noticed today must still be. One case of `TestAStepInAnEpochsLastSlot…` expects the old behaviour.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestOneStaleDateHeaderCostsNoEpoch` (`internal/lab/virtual`).
