# M54: A leader behind NAT loses a block that outlasts its relays' burst

**Status.** Fixed. It came with the fix of [M4](M4.md), and was in no release.

**How it showed.** In virtual time, with the whole committee behind NAT, no liar and no delay. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

| Members | Relays | Block, with 21 blobs | Lost before M4's fix | With it | Now |
|---|---|---|---|---|---|
| 7 | 2 | 6,000 KiB | 0 of 4 | 2 of 4, and 4 of 4 | 0 |
| 7 | 2 | 10,000 KiB | 0 of 4 | 3 of 4 | 0 |
| 4 | 1 | 10,000 KiB | 0 of 4 | 1 of 4, and 3 of 4 | 0 |

**Cause.** A line takes 14 MiB at once, and then 1.75 a second. During that burst every receipt came fast, so the windows grew until the rest of the bulk was under way. The leader's go-ahead and votes then waited behind it for seconds.
An early go-ahead had time for that, and one at the last call has not. Without the pace and the window of [M3](M3.md) the first row landed, and the last still lost 3.

**Fix.** A member's window holds at most 24 KiB for each millisecond of its empty round trip, and of the 20 that a piece may wait.

**Cost.** One copy goes at no more than 200 Mbit/s on far links, and at twice that with a round trip of 20 ms. Real packets were not run.

**Tests.** `TestBlocksThatOutlastARelaysBurstLand` (`internal/lab/virtual`).
