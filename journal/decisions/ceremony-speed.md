# A ceremony that fills its link, and a plan that knows how long it takes

## The problem

A leaf costs each member 1.092 MB. With TCP's headers, the limit is 2.09 leaves a second at 20 Mbit/s and 105 at 1 Gbit/s.
With round trips of 100 ms, v0.3.1 made 1.6 to 1.7, and 51. The plan chose committees blindly, an operator could not bound its
traffic, and a table of 1.7 GB began again after any break.

## 20 Mbit/s and 100 ms

In virtual time over `lab/uplink`, with 1,024 leaves, from the handshake to the certificate. One run each, unless several are given.

| | Leaves a second | Queue's p99, ms |
|---|---|---|
| v0.3.1: 16 batches, a window for each connection | 1.75 | 40 |
| only 32 batches | 1.73 | 41 |
| only one pacer for the whole uplink | 1.78 | 34 |
| both | 1.82 | 32 |
| the pacer and larger frames, with 16 batches, as beside a member on v0.3.1 | 1.88, 1.95, 1.99, 1.88 | 18 to 19 |
| **all three** | 2.02, 1.96, 2.02 | 18 |
| all three, with 48 batches | 2.02 | 18 |

**The wrong guess** was that resting connections were the main loss. They are a part: a member sends one peer twice what it
sends the others, in bursts, and a window needs some round trips to grow into room that another has left. But the pacer alone
gained 2%. The rest was receipts. A frame was sized by its own window, at some 2.5 KB, and drew a packet of 145 bytes; and it
seldom filled its last packet. The pacer knows the whole link's rate, so a frame can be 6 ms of that, in whole packets.

The pacer aims at half the windows' queue. It goes by the shortest delay of any connection, so one slow peer does not slow it.
Its first form took a lost packet's delay for a full link: with 1% loss, 0.48 leaves a second, and an old test failed. It now
leaves such periods to the windows: 0.87, where v0.3.1 has 0.75. It also grows by a sixteenth at most, since another old test
saw 40 ms of queue on a short path.

## 1 Gbit/s and 100 ms

Here only the batches count: 256 leaves under way, for some 40 round trips each. `BenchmarkCeremony` with 4,096 leaves made 71.0
with 32 batches and 72.1 with 48, on three shared cores. Its first ten seconds go to the charter and the windows' growth; in
virtual time the link is then 97% full. So 32. The price: about 70 MB more memory, and a restart loses 512 leaves, not 256.

**Beside v0.3.1**, all keep to 16. Each member says what it can in the byte that opens a connection, which v0.3.1 never reads.
A liar can tell members different things, and their batches must then not meet on one stream. So a deep member first has all
confirm the depth, and a difference ends the meeting before any batch. A batch's roles do not depend on the depth. A real
v0.3.1 operator made a key of 512 leaves with three of ours.

## The cap, and tables

`ceremony_mbit` lies in the pacer, before a frame's clock starts. A limiter under the connection would look like a queue, and
delay receipts too. A meeting receives what it sends, so only tables and probes need their reading capped.

A broken transfer keeps its part, and any member sends the rest. Only the whole has a hash, so a liar's part could spoil each
honest member's turn. After a wrong hash, the same member therefore gets one try from the start. Not done: a table offered
inside a meeting still begins again, and one stream still carries only 1 MiB a round trip.

## Speeds

| Option | |
|---|---|
| the pool probes each operator | its own link would be the limit |
| a trial ceremony | exact, but only for committees that are chosen already |
| **each operator floods six fellows for ten seconds, once a day** | it is the operator's own word |

A fast claim would draw keys, and two members that collude learn one. So speed wins nobody more than one key over an even
share. With 40,000 validators, and half of 600 operators at 20 Mbit/s, the predicted time falls from 71 hours to 36: one slow
member's single key is then the whole time. The bound keeps the rest from going.

The prediction is the worst operator's link, processors or round trips, and the pool's copying of the tables in turn. With one
member capped at 20 Mbit/s, it gave 34.9 hours, and a key of 512 leaves took 35.3 in proportion. It was not tried on a fast
link, nor with many ceremonies at once. It does not know the pool's own link.

## A pacer that a delay could stop

`make izar` then failed twice: its eight ceremonies took 180 s, and registration had closed. **The wrong guess**, after the first failure, was that a busy machine had starved them. On cores of their own they took 120 s, mostly idle, and v0.3.1 took 70.

The pacer took any period with a queue of 2 ms for a full link, and set its rate to what had been delivered. A meeting often sends only short messages for a while. One delay among those, by a stall or by another program, set a gigabit's rate to 32 KiB a second, which then grew by a sixteenth for each frame. The benchmarks have no such delays. `TestADelayAmongFewBytesIsNotTakenForTheLinksRate` saw 0.5% of the link used in the next second.

| Cure | That test | Leaves a second at 20 Mbit/s; the queue's p99 |
|---|---|---|
| none | fails | 2.00, 1.99; 20 ms |
| forget the rate after eight periods with room | fails, since a period then lasts a second | 1.95, 1.96; 31 ms |
| **a queue counts only if the period delivered three quarters of the rate, or at first of a window** | passes | 2.02, 2.01, 2.01, 2.01; 21 ms |

After 16 queues that do not count, the rate is unknown again, since the link may have slowed. At 1 Gbit/s and 100 ms, five cores made 74.7, 70.2 and 70.1 leaves a second.
