# M13: One member spoils 18% of a committee's aggregates

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One member spoils 18% of a committee's aggregates. Breaks P4, and P23 of [the promises](../evidence/promises.md).

**Cause.** `View.FirstHand` accepts any leader's aggregate.

**Lead.** Verify the sum, or sign only what f + 1 members hold.

**Tests.** Marked as expected to fail: `TestOneMemberCannotSpoilAggregates` (`internal/lab/virtual`).
