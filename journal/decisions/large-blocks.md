# Large blocks on warm links

**2027-01-08 · holds**

**Result:** Members warm their links while the nodes build, and all send their large bulks from then on. Those whose copies get through trust no leader. Where no copy can come in time, the members say so, and skip the wait.
The blocks' p50 on `home.yaml` fell from 2,974 to 1,903 ms. Three targets were missed: 1,900 ms for the slowest block of six blobs, 1,800 ms under Gloas, and 99% beside two liars on five continents, where [97.6% land](#far-links).

## The problem

Since [M4](../bugs/M4.md)'s fix, a block whose copies missed its leader's turn waited for the last call. The uplink was seldom the limit: six blobs take 165 ms of 50 Mbit/s, but seven round trips of a cold link. And each leader began afresh.

## The roofline, by calculation

| Ms | Build | f copies | Four hops | Sum |
|---|---|---|---|---|
| 6 blobs, 50 Mbit/s, 4 members | 1,100 | 165 | up to 400 | 1,665 |
| the same, 7 members | 1,100 | 330 | 400 | 1,830 |
| 21 blobs, 20 Mbit/s, 4 members | 1,100 | 1,235 | 400 | 2,735 |
| the same, 7 members | 1,100 | 2,470 | 400 | 3,970 |
| a trusted (f+1)th leader, with no copy | 1,100 | 0 | 400, and f + 1 hops before them | 1,700 to 1,800 |

## Real processes

One run each: real packets, 16 slots, 160 validators, a dealer's keys, seed 8801. Two networks shared three cores of a busy machine, and in the home runs up to 5% of the packets were late. So the figures are rough. Every possible duty landed.

| Blocks, ms | p50 before | after | Slowest before | after | Target |
|---|---|---|---|---|---|
| 6 blobs, 50 Mbit/s, 21 operators | 1,782 | 1,758 | 2,986 | 2,712 | the slowest 1,900: missed |
| `home.yaml` | 2,974 | 1,903 | 3,230 | 2,991 | p50 2,800: met |
| the same under Gloas | 2,069 | 1,873 | 2,460 | 2,243 | p50 1,800: missed |
| `home.yaml`, every other operator without this change | | 2,962 | | 3,176 | all land: met |

The last row stands in for 943b0e31. That release's lab has no execution node, so the upgraded operators could not read their log there, and that run failed.

**Cost.** The first scenario sent five times the packets, and took 142 ms of CPU a duty against 79. A peer's budget of frames is larger.

## Virtual time

`BenchmarkLargeBlocks` in `internal/core/engine` draws the regions and the faulty members. It has uplinks, but no TCP and no loss. Each figure has the same 20 draws, on which we also tuned.

| Step | 6 blobs, 4 members: p50 / slowest, ms | 7 members | Lost with two liars: 6 blobs | five continents, 100 Mbit/s | 1 Gbit/s |
|---|---|---|---|---|---|
| before | 1,660 / 2,970 | 1,810 / 2,960 | 5 | 7 | 5 |
| padding, pacing, all send at once; no trust once 2f hold our bulk | 1,690 / 1,920 | 2,060 / 2,320 | 2 | 5 | 1 |
| the f nearest keep their warm windows; no trust if 2f will hold it | 1,540 / 1,890 | 1,750 / 2,200 | 0 | 4 | 0 |
| a finished stream hands on; even pacing after a queue | 1,520 / 1,760 | 1,740 / 2,170 | 0 | 3 | 0 |
| as landed, with the guards against feigned queues | 1,530 / 1,760 | 1,780 / 2,210 | 0 | 3 | 0 |

The first step's parts were not measured apart. Shortfalls took 7 members at 20 Mbit/s from a p50 of 2,940 to 1,640 ms. Beside two liars they lose 7 of 20, as before.
For 4 members at 20 Mbit/s a copy only just fits. Their p50 rose from 2,760 to 3,040 ms in the trials, and is 2,160 ms as landed. Beside a liar they lose 1 of 20, as before.
One row looked worse, by chance. With two crashes at a drawn moment, 7 members at 20 Mbit/s lost 8 of 160 new draws, where they had lost 4. On 800 more (400 each from 50000 and 60000 on), they lost 38 both before and after, and their p50 fell from 3,160 to 1,720 ms.

With whole operators and the real adversary, on five continents with 21 blobs and 28 proposals, two liars that withhold left 23 blocks both before and after, and mixed liars all 28. That was a new seed.
On the seed of the trials they left 25 and 26 before, and 27 and 28 in the last trial. The adversary now also feigns queues and shortfalls.
In the trials' traces, a turn of some 450 ms ended just before an honest leader's votes did, and the liars then used up the time.

## Far links

Traces of the blocks that two liars cost on five continents all had one story. On links of 280 ms the build left windows of some 50 KiB, so copies took until 2.5 s or later. Two honest leaders were deposed after 400 ms each, and the liars after them were trusted.

The scenario is `bench/far-large-blocks.yaml` in virtual time: whole operators, the real adversary, no limit on uplinks, and liars that lead one after the other. A seed does not repeat exactly.

| Step | Blocks landed | Seeds |
|---|---|---|
| before | 127 of 140 | 8201, 8202, 8231 to 8233 |
| links are warmed from the slot before | 42 of 45, in runs of 15 slots. The honest round was now cut off between its votes and its COMMITs | 8201 to 8203 |
| and a member that holds the bulk stays for two hops; holding 2f bulks ends trust; turns are shared out to the last round change | 83 of 84 | 8211 to 8213 |
| and the first leader borrows time while all are copying | 215 of 224, in two forms, on seeds that were new at the time | 8231 to 8233, 8241 to 8245 |
| and a far link gets 1 MiB of padding, so that a copy takes two round trips | 167 of 168 | 8251 to 8256, all new |
| as landed: that padding begins a round trip later, and stops at a long queue. It had clogged uplinks of 10 Mbit/s | 164 of 168 | 8271 to 8276, all new |

`BenchmarkLargeBlocks`, on 40 draws from 7000 on, lost these blocks at 100 Mbit/s on five continents. There the uplink is the limit, and 99% is far off.

| | 4 members, liar | 7, liars | 4, crash | 7, crashes |
|---|---|---|---|---|
| before | 3 | 13 | 0 | 1 |
| after | 0 | 9 | 0 | 1 |

Of 42 runs with mixed blocks and two dead members ([M95](../bugs/M95.md)), 3 lose the block, where 8 did.
Each loss that we traced in the last forms had one honest leader first, whose turn ended some 100 ms too soon, and then both liars.

Tried and dropped: padding by each link's round trip, equal shares of it, and early warming of links under 222 ms. At 20 Mbit/s the last two lost 107 of 640 blocks beside faults, against 96.
Longer turns on full uplinks lost blocks to blind receipts. So committees with no far link pad as before, and the slowest block of six blobs and the p50 under Gloas were not worked on.

## Rivals

The two commits named "Trial" have the code.

| Rival | Outcome |
|---|---|
| The first leader gets all the time that the later ones can spare | 2 lost at 100 Mbit/s against 3, but the slowest block with no fault took 2,540 ms against 2,170 |
| The same, only for a leader that declares no shortfall | 0 lost there, but 50 of 56 landed beside the real adversary against 55, and the slowest block took 3,220 ms |
| Far streams keep a quarter of their warm windows | no gain |
| A shortfall needs a margin of a fifth | slower, and no fewer losses |

Not built, for want of time:

- **Erasure codes.** A block that outlives its leader and f − 1 further liars needs 1.2 copies among 7 members, and a hop more on links that are cold too. 4 members gain nothing.
- **Holders pass pieces on.** That halves the leader's bytes among 7 members, so at 20 Mbit/s they would need no trust, and land at about 2.8 s. It is the best lead left for M4.
- **Leaving out blobs that a member's node has.** On a real chain that may be most of the bytes. The lab's nodes share no blob, so it could not have shown a gain.

## Wrong guesses

- Warm windows alone made 7 members slower: six streams shared the uplink evenly, and no copy was whole early.
- A stream went by its round trip. Once every member sends, the way back has a queue too, so it now goes by the stamp on the receipt.
- The engine's test network has no budgets. With whole operators, the first form landed 13 of 28 blocks, and the votes were late. We put that down to the peers' budgets of frames, and raised them. The release before cannot, so it gets no bulk but a leader's.
- Liars could feign a queue, and so bring a shortfall about. That now takes f + 1 full streams.

## What is left

- [M27](../bugs/M27.md) and [M39](../bugs/M39.md) have another root: the hops that f leaders in a row cost. [M95](../bugs/M95.md) is narrower. `model/turns.pml` still lacks mixed sizes and lone bids.
- The lab limits no downlink. Each member now receives several bulks at once, which may slow the leader's on a thin one.
- The models were written after the first trials, and before the rules landed.
