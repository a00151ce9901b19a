# M3: One member uses up another's budget at the relays

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One member uses up another's budget at the relays. With real processes, 7 of 12 proposals landed. Breaks P4, and P64 of [the promises](../evidence/promises.md).

**Cause.** `Conn.takeSegment` acknowledges every copy, at the victim's cost, in the queue of its votes.

**Lead.** Limit packets for each relay and key, and pace our own line fairly.

**Tests.** Marked as expected to fail: `TestOneMemberCannotUseUpAnothersBudgetAtTheRelays` (`internal/lab/virtual`).
