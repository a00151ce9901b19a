# Blocks that do not wait for their bulk

**2027-01-05 · commit 965e418 · holds, except for the go-ahead, the order of sending and the timers: see [M4](../bugs/M4.md), [M5](../bugs/M5.md) and [M12](../bugs/M12.md)**

**Result:** Members agree on a block's outline of 601 bytes, and the block itself follows. They wait for the block where the links can carry it in time, and otherwise they do not.
`home.yaml` lands all 611 eligible proposals on ten seeds, where it landed none. With f faulty members, the p99 of a proposal fell from 1,675 to 594 ms.

## The problem

A proposal carried the whole block. With 21 blobs that is 2.9 MB, or 1.2 s of a 20 Mbit/s uplink for each copy. A round lasted a second, and each new leader began again.
So no block of `home.yaml` landed ([real packets](real-packets.md)). The leader's votes also waited behind its block, and a real build time used up round 1.

## What is agreed on

| Option | For | Against |
|---|---|---|
| The header | 112 bytes | It shows neither the RANDAO reveal nor the fee recipient, so a leader could pay itself |
| A blinded block | It shows every field | Its attestations take tens of KiB, which is more than a cold link sends at once |
| **The header's fields, the reveal and the fee recipient, with Merkle branches** | one packet; a Gloas outline also holds the whole bid | Our own code takes the branches |

A member computes the body's root from the branches, so there is no proof that could be left unchecked. The outline also holds the bulk's SHA-256, because no root covers the blobs.
Graffiti was never checked, and still is not. The numbers of blobs and proofs are checked by whoever holds the bulk.

## When to vote

An outline whose bulk we lack is hearsay: we vote for it once f + 1 members have. That rule was in `qbft` and in the model already, for heads. So the rounds did not change.
It means that a healthy member holds a decided block, and that only the f nearest members need the bulk before the votes. Every member collects, since any one may be that holder.

That is not enough on a thin uplink. We built four designs, and froze the first leader 20, 200 or 600 ms after its proposal.
The committee has four members on three continents. A block has 200 KiB beside its blobs, and takes 300 ms to build. The links are real TCP, with BBR, and warmed by nine blocks.
Each row has two seeds: 54 proposals with no crash, and 18 with each crash. Commit ce0b95a has the trial's switches.

| Links | Design | Landed with no crash | p50, ms | Lost if the leader stops at 20 / 200 / 600 ms |
|---|---|---|---|---|
| 1 Gbit/s, 6 blobs | whole blocks (76e97cd) | 54 | 760 | 0 / 0 / 0 |
| | the outline alone | 54 | 607 | 18 / 16 / 0 |
| | the outline, the bulk behind it | 54 | 609 | 18 / 12 / 0 |
| | **the same, with a go-ahead** | 54 | 696 | 6 / 4 / 2 |
| 20 Mbit/s, 1% loss, 6 blobs | whole blocks | 0 | | 18 / 18 / 18 |
| | the outline alone | 54 | 585 | 18 / 17 / 0 |
| | the outline, the bulk behind it | 54 | 631 | 18 / 18 / 0 |
| | **the same, with a go-ahead** | 54 | 1,022 | 6 / 4 / 0 |
| 20 Mbit/s, 1% loss, 21 blobs | whole blocks | 0 | | 18 / 18 / 18 |
| | the outline alone | 54 | 625 | 18 / 16 / 1 |
| | the outline, the bulk behind it | 54 | 613 | 18 / 18 / 0 |
| | **the same, with a go-ahead** | 54 | 748 | 6 / 12 / 0 |

The first three designs ran side by side on an overloaded machine, so their times are rough. The last ran later, on a quiet machine, at 965e418 with the trial's freeze put back.

**A wrong guess.** We expected the bulk behind the vote to save a crashed leader's block. It hardly does: the leader submits within two round trips, and no copy is whole by then.
Once partials are out, no other block may be signed. So only waiting removes the risk. The simulation agreed: it lost 4 blocks in 1,500 seeds on links of 20 to 60 ms, where waiting costs little.
The bulk behind the vote is still worth sending. It saves the block, and a Gloas envelope, when the leader's beacon node fails.

**The choice.** Members wait for a large bulk too. The leader watches its transfer, and gives a *go-ahead* as soon as the next copy would not be whole in time.
"In time" is within three eighths of the duty's time, and within a share that leaves room for later leaders. A leader that hears nobody gives no go-ahead, and loses only its round.
A member heeds a go-ahead only if its own node's block is over 272 KiB too. So a liar cannot escape the wait by padding a small block.

What remains is a leader that crashes in the two round trips after its go-ahead. In the table that loses 40 of 162 blocks, where the bulk behind the vote lost 102.
A far leader gives the go-ahead even at 1 Gbit/s: by calculation, six blobs take seven round trips of a cold link, and its nearest member is 160 ms away.
A block that is saved by the wait lands after about 2.7 s, since the frozen leader first uses up its share. [safety.md](../../docs/safety.md#a-byzantine-leader) says what a Byzantine leader gains.

## Keeping the uplink free

Votes travel as datagrams, so they do not wait in the bulk's socket. But they share the uplink's queue, which we cannot see.
So a large bulk goes to one member at a time, with a receipt for each piece. The bytes under way shrink once receipts come 20 ms later than on an empty path.

One member of four is dead, so every vote is needed. The attestations open while the leader sends 21 blobs through 20 Mbit/s. Each row has three seeds of 48 slots, and 288 attestations.

| The leader sends | Attestations: p50, ms | p90 | p99 | Slowest block, ms |
|---|---|---|---|---|
| no block | 312 | 320 | 719 | |
| the bulk at once | 314 | 335 | 415 | 1,628 |
| **the bulk, paced** | 311 | 319 | 327 | 1,001 |

The lab's uplink queues for 100 ms at most, and BBR keeps a queue short by itself. So the gain is small here. We did not try a router with a longer queue.
The first row's tail is probably the [first loss on a quiet network](datagrams.md#what-is-left), which costs a repair. We did not trace it.

A bulk of up to 272 KiB is not paced, because the votes wait for it. On an uplink of 20 Mbit/s, its six copies can fill the queue for up to 0.7 s.

## The timers

The RANDAO reveal is signed in the last third of the slot before, so the request for a block leaves as the slot begins. It is signed again in the slot, for members that missed it.
Both signings show who is alive.

| The leader | A member waits |
|---|---|
| took no part in the early reveal, or was caught lying in the last 64 slots | not at all |
| has been silent in this slot | a round trip and 80 ms. That passes while the nodes build |
| is alive | as long again, from when our own block came, plus a quarter of our build time |
| has proposed | three messages and 80 ms; not at all if its outline is invalid, or the votes are divided |
| has begun its bulk | its share of the time left |

After f + 1 rounds the timers grow. `scenarios/bench/proposals.yaml`, as the design changed:

| Build | Landed | p50, ms | p99, ms |
|---|---|---|---|
| before | 1,000 of 1,000 | 464 | 1,675 |
| outlines; a round ends 380 ms after the last piece; liars skip the early reveal | 400 of 400 | 383 | 935 |
| a round waits for a bulk that has begun; liars show a sign of life, and hold pieces back | 1,000 of 1,000 | 405 | 1,358 |
| **a leader that was lately caught in a lie is passed over** | 1,000 of 1,000 | 363 | 594 |

The second row flattered us twice. Its liars were passed over as dead. And its timer lost a block of `lossy.yaml`: each lost packet ended a round, and each new leader began another transfer.
A member cannot tell a leader that stalls from a cold link. So a staller that is never caught in a lie still costs its share: up to 2 s in a committee of 4.
In the last row the slowest proposal took 2,594 ms. It was in slot 0, before anybody had been caught.

[The runs](../evidence/real-networks.md) have the figures of `home.yaml`, and those with a real build time.
