# W1: Another pool's `--attestation-wait` makes our validators vote for an old head and target, or miss

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Another pool's `--attestation-wait` makes our validators vote for an old head and target, or miss. Nobody need be hostile. Breaks P19, P20, P68 of [the promises](../evidence/promises.md).

**Cause.** `poolsWait` in `engine.go`.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestAnotherPoolsShorterWaitDoesNotHaveOurValidatorVoteBeforeTheBlock` (`internal/core/engine`), `TestAnotherPoolsLongerWaitDoesNotCostOurValidatorItsVote` (`internal/core/engine`).
