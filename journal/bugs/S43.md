# S43: a second stale `Date` header let a resumed snapshot begin a slot

**Status.** Fixed. It came with the fix of [M10](M10.md), and was never released.

**How it showed.** A node returned from stale headers, which put the slot's check for a snapshot off to its next second. A snapshot of a minute was then resumed, and the node answered that check with another stale header.
The slot began. Before M10 the first return had been a start. No signature was made in that test.

**Cause.** The second check ended with any answer, since the node had reached the slot's first second already.

**Fix.** That check lasts until the node names the second to which it was put off, as the first check lasts until the node names the slot's first.

**What is left.** A header that is stale by just the snapshot's age hides it until the node returns, as it did before M10. So does a node that comes back in steps, none of which is a leap.
[What is promised](../../docs/safety.md#snapshots) needs a steady node. Before M10, a needless start caught more of these by chance.
30,000 random runs had one or two spells of stale headers around a slot's start, and a snapshot of 1 to 3.6 s:

| After the snapshot was resumed | Runs | It began a slot, before M10 | With M10 | Now |
|---|---|---|---|---|
| no header was stale | 11,678 | 0 | 0 | 0 |
| headers were over a second older than the snapshot | 6,550 | 47 | 188 | 78 |
| some were not | 11,772 | 1,444 | 1,713 | 1,632 |

**Cost.** A node that has returned in a slot, and falls silent before the second check, holds that slot up.

**Tests.** `TestASecondStaleDateHeaderHidesNoSnapshot` (`internal/core/recovery`). `snapshot.pml` with `STALE_AGAIN`, and its control. Mutant: `stale-header-passes-the-check`.
