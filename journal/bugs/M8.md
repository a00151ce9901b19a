# M8: One request from a liar locks a committee out until the chain finalises

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One request from a liar locks a committee out until the chain finalises, and no vouch cures it. Breaks P4, and P25 of [the promises](../evidence/promises.md).

**Cause.** `answerWithConfirmations` confirms to whoever asks.

**Lead.** Confirm a source that does not bind us yet only once 2f + 1 members, ourselves included, have reported that plan. Keep the request and ask meanwhile, or most catch-ups end. See [the search of recovery's rules](../evidence/recovery-rules.md).

**Tests.** Marked as expected to fail: `TestOneRequestForAConfirmationLocksNoCommitteeOut` (`internal/lab/virtual`).
