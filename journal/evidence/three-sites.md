# Three sites: storm, a DKG of 100,000, and a million

**2027-01-05 · commits f55d55c, 1bd25f2 and 5019f4e · holds**

**Result:** On real machines with storm's round trips and 1% loss, storm's stressed p99 was 624 ms (633 at worst), where TCP took 867. A million validators had a p99 of 646 ms.
**The million's keys came from a dealer.** The largest DKG that we ran made 100,000 validators, in 16 minutes.

## The network

Virtual machines of 4 cores stood at three sites, with round trips of 90, 160 and 200 ms between them, up to 10 ms of jitter, and 1% of packets lost each way. Inside a site a round trip took 10 ms, and nothing was lost.
Packets had 1,500 bytes. The chain and the pool stood at a fourth site, with no delay and no loss. Operators on one machine reached each other with no delay.
Each machine's traffic went through a tunnel that used its cores. Such machines differ in speed by up to a factor of two.

## Storm

storm.yaml at `f55d55c`, for 16 slots, less its `network`, with keys from a dealer and partials recorded. 30 machines had 20 operators each. Nothing had to be mended.

| Seed | Exit | Eligible duties landed | Eligible proposals | Stressed p99, ms | Possible duties landed |
|---|---|---|---|---|---|
| 1501 | 0 | all 19,074 | 15 of 15 | 633 | 99.93% |
| 1502 | 0 | all 19,386 | 15 of 15 | 624 | all |
| 1503 | 0 | all 19,395 | 15 of 15 | 618 | 99.86% |

Each run had one more proposal, which was not eligible. Seed 1503 missed that one. The earlier 867 ms came from 12 machines, so some of the gain may be the larger number of cores.

## The DKG

600 operators on the same 30 machines. The pool had 4 cores.

| Validators | Commit | Seconds | The pool's CPU, s | The pool sent |
|---|---|---|---|---|
| 16,384 | `3f850fd`, and the same without its limit on announcements | 152, 134 | 163, 158 | 3.0 GB in the first |
| 100,000 | `1bd25f2` | 937 | 949 | 10.3 GB |

The 100,000 then ran million.yaml's 16 slots and faults on seed 1701, with partials recorded and no restart: exit 0, all 49,927 eligible duties landed, and a p99 of 432 ms. The largest honest operator peaked at 169 MiB.

It found three faults.

1. **A pool could not open a plan of over 65,536 validators.** Its store read its own records with the limits that are meant for a peer's. The message even called the plan damaged.
2. **The pool sent the log to 600 operators at once.** In both small runs it then sat nearly idle for 45 s, as if some connections waited in TCP's back-off. Operators now take turns, 16 at a time. The large run had no such gap.
3. **Each operator told all 599 others of each change to the log, every second.** In the large run, appending one batch's 32 entries took 43 s of the batch's 66. The operators' machines were then 70% busy, nearly half of that in the kernel, and the pool was idle.
   An operator now tells 32 peers a second. **We have not measured that gain.** The small runs showed none, since the links came up only half-way through, so we removed the limit (`3f850fd` has it) and put it back after the large run.

### Why not a million

At the measured 9.4 ms a validator, a million take 2.6 hours, and we did not have the machines for that long. These costs would remain, by calculation:

| | 100,000, measured | A million |
|---|---|---|
| The pool's CPU | 16 minutes | 2.6 hours, or 20 minutes of 8 cores |
| The pool's upload: the whole log goes to every operator | 10 GB | 100 GB |
| The folded log in each operator's memory, at 500 bytes a validator | 48 MiB | 480 MiB |
| Entries, each of which can copy the map of all validators in each operator | 782 | 7,800, and each copy is ten times as large |

**So the log does not scale to a million in one pool.** Its cost grows with operators times validators, and the copying with the square of the validators.
An operator that folds only its own seats, and a state that shares what an entry leaves unchanged, would end the last two rows. Neither is built.

## A million

million.yaml at `5019f4e` on seed 1702, with keys from a dealer and **no partials recorded**. 100 machines had 6 operators each, and the chain had 8 cores. One run.

| Exit | Eligible duties landed | p50, ms | p99, ms | Stressed p99, ms | CPU a duty, ms | Largest honest operator, MiB |
|---|---|---|---|---|---|---|
| 0 | all 499,104 | 447 | 646 | 733 | 3.9 | 104 |

Every possible duty landed, and 99.85% of all. The chain slashed 28 validators, and the audit found each beyond the promises: it had more than f Byzantine members.

The one missed proposal had two of the six Byzantine operators in its committee, and was not eligible.

## One machine

Calm's shape with 150 operators on 8 cores, as a quarter of 600 on 32. Three slots, keys from a dealer, one run of each size, at `1bd25f2`.

| Validators | Times four | Landed | Slot 0 | p99 of slots 1 and 2, ms | CPU a duty, ms |
|---|---|---|---|---|---|
| 200,000 | 800,000 | all | all | 1,799, 2,374 | 3.0 |
| 250,000 | 1,000,000 | 99.99% | one missed | 2,379, 2,488 | 3.1 |
| 300,000 | 1,200,000 | 94.6% | 84% | 2,801, 2,669 | 2.9 |
| 375,000 | 1,500,000 | 81.9% | 49% | 3,405, 3,925 | 2.8 |

**The epoch's first slot sets the limit**, since every plan is written in it and the operators have just started. The estimate for 32 cores is a million at most: with 600 operators, fewer frames share a datagram.
