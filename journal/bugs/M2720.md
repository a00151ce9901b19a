# M2720: one slow or lying peer held all of an operator's ceremonies to 32 KB/s

**Status.** Fixed. No release had it: [the shared pacer](../decisions/ceremony-speed.md) brought it.

**Found by.** The last check under Izar, by reading, and then shown in virtual time.

**How it showed.** A peer with a slow, long path, or one that holds its receipts back, has the uplink to itself for a while, as when it fetches a table. It stays connected. A ceremony of any other committee then got 1.0% of a 20 Mbit/s link, at which a key takes over 100 days.

**Cause.** The pacer took the rate of whichever connections had sent receipts for that of the link. It then grew once in the longest round trip, which is the peer's to choose.

**Fix.** The pacer forgets its rate when a connection that has met no queue for a second wants to send. The windows then find the link again. A liar can at most turn the pacer off, which leaves what v0.3.1 has.

| Tried, in virtual time | Share of the link beside a far peer, and a liar | A key of 512 leaves at 20 Mbit/s and 100 ms: leaves a second, and the queue's p99 |
|---|---|---|
| before | 1.0%, 1.0% | 1.97 to 2.00, 18 ms |
| the pacer holds no connection that sees no queue | 8.5%, 2.1% | not run |
| its rate is at least what one window carries | 1.2%, 61% | not run |
| the first, and half of the second | 58%, 60% | 1.93, 31 ms |
| **it forgets** | 91%, 87% | 2.00, 19 ms |

**What it costs.** With 1% loss the link is seldom full, so the rate is often forgotten: 0.77 to 0.81 leaves a second in four runs, against 0.84 to 0.86. v0.3.1 made 0.75.

**Test.** `TestOnePeersSlowReceiptsHoldUpNoOtherConnection`.
