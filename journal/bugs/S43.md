# S43: a second stale `Date` header let a resumed snapshot begin a slot

**Status.** Fixed, by undoing the fix of [M10](M10.md) (`430d0b19`) with which it came. It was never released. M10 is open again.

**How it showed.** A node returned from stale headers, which put the slot's check for a snapshot off to its next second. A snapshot of a minute was then resumed, and the node answered that check with another stale header.
The slot began. Before M10's fix the first return had been a start. No signature was made in that test.

**Cause.** The second check ended with any answer, since the node had reached the slot's first second already.

**Tried.** In `adabbc5a`, that check lasted until the node named the second to which it was put off. That mended the first case, but not its class.
30,000 random runs had one or two spells of stale headers around a slot's start, and a snapshot of 1 to 3.6 s:

| After the snapshot was resumed | Runs | It began a slot, at `f14934ad` | With M10's fix | With the repair |
|---|---|---|---|---|
| no header was stale | 11,678 | 0 | 0 | 0 |
| headers were over a second older than the snapshot | 6,550 | 47 | 188 | 78 |
| some were not | 11,772 | 1,444 | 1,713 | 1,632 |
| all | 30,000 | 1,491 | 1,901 | 1,710 |

**Fix.** Both commits are undone, since no fix may let more snapshots sign. The clock's code is that of `f14934ad`. The random runs were not repeated.

**What is left.** A header that is stale by just the snapshot's age hides it until the node returns, as at `f14934ad`. So does a node that comes back in steps, none of which is a leap.
[What is promised](../../docs/safety.md#snapshots) needs a steady node.

**Cost.** M10: a stale header at an epoch's edge costs that operator the epoch.

**Tests.** `TestASecondStaleDateHeaderHidesNoSnapshot` and `TestAReturnFromStaleHeadersLooksJustLikeASnapshot` (`internal/core/recovery`). Both fail at `430d0b19`, and the second also with the repair.
