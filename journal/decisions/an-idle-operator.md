# An idle operator sleeps

**2027-01-08 · commit d7ab373b · holds**

**Result:** On an eighth of the network a calm duty costs 5.4 ms, against 12.5 at `943b0e31`, and a duty in storm 16.1 against 23.8.
Outside its duties an operator takes 1.8 ms of a slot, against 11.6. **Every target is missed:** they were 2, 6 and 0.5 ms, and 35 MiB, where we have 38.6.

## The problem

Fixes had doubled the CPU of a duty, and no test had noticed. Most of the rise lay outside the duty. With the log on the chain it had grown further:
just before this work a calm duty cost 14.3 ms, and the ten quiet seconds of a slot 16.3 ms.

## How it was measured

75 operators and 5,000 validators, so that each has calm.yaml's 300 seats, but 74 links for 510. Four cores of an AMD EPYC virtual machine, keys from a dealer, no partials recorded.
Calm ran for 5 slots. Storm ran for 8, with its counts of 11, 12 and 6 operators cut to 1, 2 and 1.
*Idle* is an operator's CPU from 2 s into a slot to its end, from the processes' CPU clocks, in every slot but the first. *Start* is its CPU before slot 0. *MiB* is the median operator's peak.

**The cores were not quiet.** Calm and storm ran beside each other, and beside our builds and tests. So trust the CPU more than the latency.

| Scenario | Seed | Build | CPU a duty, ms | Idle, ms | Start, ms | MiB | p50 / p99, ms (storm: stressed p99) | Possible duties missed | Waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| calm | 171701 | `943b0e31` | 12.49 | 11.60 | 173 | 35.3 | 183 / 243 | 0 | 0.4 |
| | | new | 5.38 | 1.84 | 228 | 38.4 | 159 / 214 | 0 | 0.7 |
| | 171702 | `943b0e31` | 12.22 | 11.62 | 195 | 35.3 | 165 / 212 | 0 | 1.2 |
| | | new | 5.02 | 1.64 | 264 | 38.7 | 138 / 216 | 0 | 0.5 |
| | 171703 | `943b0e31` | 12.88 | 11.41 | 184 | 35.1 | 196 / 381 | 0 | 0.7 |
| | | new | 6.15 | 2.06 | 253 | 38.6 | 193 / 276 | 0 | 0.7 |
| calm, 21 slots | 171705 | new | 5.51 | 1.91 | 233 | 38.9 | 181 / 452 | 0 | 8.2 |
| storm | 171701 | `943b0e31` | 23.80 | | | | 339 / 635 | 6 | 0.9 |
| | | new | 17.13 | | | | 308 / 619 | 5 | 1.4 |
| | 171702 | `943b0e31` | 22.37 | | | | 332 / 624 | 1 | 0.9 |
| | | new | 16.10 | | | | 339 / **1,098** | 1 | 1.0 |
| | | new, again | 17.48 | | | | 348 / **873** | 1 | 6.1 |
| | 171703 | `943b0e31` | 24.15 | | | | 366 / 662 | 2 | 1.6 |
| | | new | 15.92 | | | | 307 / 618 | 2 | 0.5 |

Every run exited 0. The 1,098 ms come from one slot, whose p50 was 839 ms, and the 873 from two others. Other work was on the same cores, but we have not shown that to be the cause.
The memory and the start are worse than at `943b0e31`, and were so before this work (38.5 MiB and 258 ms). The operator's own memory is 13.6 MiB for 14.0; the program's mapped file is 24.9 for 21.1.

## What each change gains by itself

Calm on seed 171704, one run each, with one change taken out of the finished program. The two runs of the whole show the noise.

| Taken out | CPU a duty, ms | Idle, ms | Gain in idle, ms | What the budget test says |
|---|---|---|---|---|
| nothing | 6.34, 5.66 | 1.48, 1.81 | | 9.5 wakings, 2.7 requests and 1,040 allocations in a slot |
| a small snapshot, once in a slot and on a change, for the whole status every 4 s | 9.08 | 10.14 | 8.5 | fails: 10.5 wakings, 1,533 allocations |
| a timer that the kernel cancels when the clock is set, for naps of 250 ms | 8.10 | 6.49 | 4.8 | fails: 54 wakings |
| one small request about a log at rest, for three | 5.82 | 2.46 | 0.8 | fails: 4.6 requests |
| the signing table from the third signature on, not the 33rd | 7.72 | 1.79 | | |

The last run was disturbed: its p50 was 396 ms. By the costs of the units, the table saves 1.1 ms for an operator and a slot, or 0.5 ms a duty.
One joint Miller loop takes a check's pairings from 902, 914 and 921 µs to 775, 832 and 979 (`BenchmarkPairings`): a tenth at the median, and within this machine's noise.
We did not measure by itself that the periodic jobs now share the deadline's waking.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to notice a step of the clock | `timerfd` with `TFD_TIMER_CANCEL_ON_SET`. The alarm naps as before on other systems, where the kernel refuses, and where the lab replaces the clock | Longer naps would bring back [M36](../bugs/M36.md) |
| When to tell the peers that we are unsound | At each deadline, and 2.5 s after a change of links, a node's failure or a setback of the engine | Once in a slot alone would leave `can-stop` with a word that is 12 s old. At once would tell every peer of each list that is missing for a moment |
| How often to read a log at rest | One `eth_call` at the latest block in each slot; a whole reading at each epoch and after 16 slots, or 4 with a spare node | A whole reading in every fourth slot costs about as much, but a revoked hot key would last four times as long |
| Who gets the signing table | Everybody, with `signing_table: off` as the way out | This reverses [a table for the few](a-table-for-the-few.md), which weighed the risk higher. The comparison with blst and the test of constant time are what we rely on |

`TestEachStepOfTheRealClockIsReported` passed on Linux 6.12 under QEMU, with steps forward and back. No test suspends a machine or resumes a real snapshot.
A clock that is slewed, and not set, is now seen only at the next waking. At chrony's fastest rate that is a third of a second for each 4 s of sleep.

## Wrong guesses

- We watched the real clock whenever the wall clock was not replaced. One test replaces only the monotonic clock, and hung: virtual time stands still while a goroutine reads a file.
- We put every job at the deadline, and did not see that a deadline plus whole paces is the next slot's start. Repeated asks now keep away from that.
- A restart in virtual time found its own folder locked, and we suspected our timers. Another test forks, and a child shares a lock until its exec. That fits, and a test shows it with a copied file, so a lock is now released before it is closed.

## The distance that is left

The skeleton's duty takes 1 ms, so we are at five times the floor. Of an operator's 11 ms in a calm slot:

| Part | Share | What would cut it | Why it is not built |
|---|---|---|---|
| Go's scheduler and monitor thread | 17%; in storm over 25% | one loop that owns the socket and the timers; more slack for the monitor | The first is a redesign. With the second, a slow disk would hold up the votes of an operator with one thread |
| curve arithmetic | 19% | AVX-512 | it has no check of constant time |
| sending and reading datagrams | 12% | fewer frames; later acknowledgements | Peers of `943b0e31` give a flow up if an acknowledgement takes over 140 ms |
| allocating and collecting | 11% | no one place stands out | |
| the fsync | 2% | `fdatasync` in a preallocated file | 1% is no reason to change how the slashing store tells a torn write from damage |

Of the idle 1.9 ms, 0.5 go to the deadline's waking, 0.4 to the log's request, 0.35 to holding our votes against the chain, and the rest is spread thinly.
In the last 8 s of each epoch `core/recovery` still looks at the clock some 65 times. The kernel's word may make that needless, but those looks also find stalls, so that is a change for its model first.

## The budgets

`TestTheBudgetOfAnIdleOperator` lets an epoch pass in steps of 40 ms, and counts the steps in which anything was allocated or the clock was read. So it needs no list of timers, and also sees one that is added later.
It cannot see a waking that does neither. In four runs the frames, requests and fsyncs were the same, and the wakings differed by one in 300. The allocations differ by a tenth, and have a wider budget.
