# Where the time goes

**2027-01-10 · commits 3fefb753 and 5ab9391b · holds**

**Result:** At full size a stressed duty waits 347 to 468 ms, and the slowest 1% wait 612 to 1,071 ms. The limit is 216 and 516 ms. In the slot's first half second the machine is 86% busy, and the last operators are those that wait for a late node.

## The runs

`scenarios/storm.yaml` unchanged: 600 operators and 40,000 validators, as processes on one AMD EPYC virtual machine of 32 cores with no IFMA. It ran nothing else, but its host did. The commits took turns. The second has no speed work.

    go run ./bench/phases OUT & bin/devnet run scenarios/storm.yaml --out OUT --seed SEED --keys dealer --no-partials

| | 3fefb753 | 5ab9391b | Limit |
|---|---|---|---|
| Seeds | 9701, 9702, 9703 | the same | |
| Stressed p50, ms | 459, 347, 468 | 374, 398, 371 | 216 |
| Stressed p99, ms | 910, 612, 1,071 | 657, 1,021, 690 | 516 |
| All eligible duties, p50, ms | 395, 306, 398 | 323, 339, 323 | |
| Their p99, ms | 866, 571, 1,024 | 625, 961, 646 | |
| CPU a duty, ms | 25.2, 22.5, 24.5 | 22.3, 23.7, 22.7 | about 1 |
| Eligible duties missed | 0, 0, 0 | 0, 0, 0 | 0 |
| Possible duties missed | 87, 0, 11 | 77, 0, 0 | 0 |
| Set-up, s | 32, 28, 29 | 47, 45, 48 | |
| The cores' wait for their host, s | 176, 50, 210 | 31, 253, 168 | |

**How the limit is counted.** The wait's is a calculation over 20,000 drawn committees on storm's network, with no CPU and no queue: one member is dead, a fifth of the nodes are 300 ms late, a fetch takes 2 ms and so does signing. A duty then takes three one-way trips: f + 1 sightings, 2f + 1 marks, and 2f + 1 partials.
The CPU's is a prototype's skeleton of a duty, with its signatures and no network. At 1 ms, a slot's 1,250 duties would take 39 ms of all 32 cores. At 22.5 ms they take 880, part of it outside the rush.

## The phases

Times are ms after the slot's block. An operator has finished a phase once all of its attestations of that slot have. Each figure is the median slot's, and a range spans the six runs. Liars are left out.

| Phase | Half have finished | 90% | The last | Tail | One duty in it: p50 | p99 |
|---|---|---|---|---|---|---|
| The node has the block | 11-14 | 306-309 | 344-365 | 38-58 | 10-13 | 323-357 |
| Fetch the data | 19-26 | 312-316 | 363-404 | 49-88 | 5-7 | 49-134 |
| Agree | 255-280 | 451-479 | 2,750-2,897 | about 2,400 | 127-139 | 428-461 |
| Sync the store, and sign | 276-409 | 466-541 | 2,753-2,884 | about 2,300 | 14-70 | 232-602 |
| Collect | 376-510 | 535-612 | 2,925-3,123 | about 2,500 | 101-109 | 282-457 |
| Submit | 394-516 | 536-613 | 2,926-3,124 | about 2,500 | 9-10 | 112-140 |

**No duty waits for that tail.** The slowest eligible duty took 746 to 1,301 ms. The very last operators fit the twelve whose frames the scenario holds for 2.5 s, and their committees finish without them.

## Up to the 90%

Until 90% of the operators had signed, the 32 cores were **86 to 88% busy**. The rest is for one operator, from its own timelines and the scheduler's counts.

| What | Measured | How |
|---|---|---|
| Computing | 30 to 33 ms a slot | its threads' time on a core, outside the kernel |
| Sending, receiving and other kernel work | 13 to 16 ms a slot | their time in the kernel |
| Waiting for a core | 324 to 421 ms a slot | their time in the run queue, summed over threads |
| Disk | at most 37 to 113 ms a duty | the mean of "sign", which has the fsync, the partial and their queues |
| Waiting for its node | 58 to 68 ms a duty | the means of the first two phases |
| Waiting for other members | 246 to 279 ms a duty | the means of "agree" and "collect" |

The scheduler's counts cover whole slots, and not only the rush. The two waits for others include their waits for a core.

## Why the last tenth were last

By the first cause that applies, at the end of "sign":

| Cause | Of the last tenth | Of all |
|---|---|---|
| Its own node had the block 300 ms late | 41-50% | 19-20% |
| Its own frames were slow, or it was cut off | 7-9% | 2% |
| Its committee needed a later round | 16-20% | 2-3% |
| Its quorum needed a late or faulty fellow | 22-25% | 27-34% |
| No fault was in the way | 1-8% | 42-48% |

## What follows

1. **The tail is waiting for late nodes.** They are nearly half of the last tenth, and hold up some of their fellows too. Handing such a node the block addresses that, and less CPU does not.
2. **The machine is busy.** An operator waits for a core seven to nine times as long as it runs. That is the likely rest of the gap to the limit, and only less work for each duty helps. A real operator has its own cores.
3. **The bad runs differ in "sign".** Its p99 is 232 to 250 ms in the three runs under 700 ms, and 449 to 602 in the three over 900, while "agree" hardly moves. Those three also waited longest for their host. We suspect the one disk under 600 stores, and have not timed the fsync by itself. Do that before a gain in p99 is claimed from three runs.

## Later runs

Each is three pairs on such a machine, taken in turn. No run missed an eligible duty.

| storm.yaml, after the engine's move; seeds 9711 to 9713 | 3fefb753 | 89daeb54 |
|---|---|---|
| Stressed p50, ms | 396, 385, 387 | 401, 384, 367 |
| Stressed p99, ms | 703, 727, 682 | 637, 650, 620 |
| CPU a duty, ms | 24.0, 23.0, 23.4 | 23.7, 22.2, 22.3 |
| Possible duties missed | 69, 0, 34 | 57, 0, 50 |

ce4dede2 has the first form of ballots, detours, and [handed blocks](../decisions/late-nodes.md). These runs have only storm's first 8 slots, so an epoch's first slot counts four times as much.

| Seeds 9721 to 9723 | 3fefb753 | ce4dede2 | ce4dede2, with late gossip |
|---|---|---|---|
| Stressed p50, ms | 378, 358, 423 | 416, 471, 424 | 439, 436, 478 |
| Stressed p99, ms | 676, 603, 698 | 725, 789, 710 | 789, 827, 745 |
| CPU a duty, ms | 22.7, 22.0, 23.2 | 21.3, 24.7, 23.2 | 24.4, 24.9, 24.4 |
| The simulated chain's CPU, s | 16.8, 16.1, 16.5 | 23.9, 21.7, 24.3 | 22.8, 22.9, 25.2 |

**That was slower.** At this size two operators seldom share more than one committee in a slot, so one frame for each peer saves few frames. And the chain made up, parsed and hashed each handed block, and woke all 600 streams of events for it, on the cores that the operators were waiting for.

## On a starved machine

Three more pairs of 8 slots ran on a host that was badly contended for two of them. **Two runs of `1f346a4a` broke the promise of duties.** Nothing was slashable.

| Seeds 9731 to 9733 | 3fefb753 | 1f346a4a | 1f346a4a, with late gossip |
|---|---|---|---|
| Stressed p99, ms | 587, 628, 966 | 608, **failed, failed** | 578, 618, 1,168 |
| Stressed p50, ms | 355, 350, 588 | 359, failed, 605 | 380, 417, 535 |
| CPU a duty, ms | 23.1, 21.3, 27.9 | 22.5, **186, 53** | 21.6, 22.7, 27.8 |
| Eligible duties missed, of 9,730 | 0, 0, 0 | 0, **5,878, 1,028** | 0, 0, 0 |
| The cores' wait for their host, s | 19, 2, 439 | 46, 1,052, 718, for both columns | |

One repeat of each failed seed, with 6 slots on a calmer host, missed nothing: the p99 was 633 and 669 ms, against 817 and 684.
With 640 busy loops for 14 s, in one pair, a duty took 34.9 ms of CPU against 24.1, the p99 was 2,057 ms against 1,363, and one duty was missed against none.
[starvation](../decisions/starvation.md) has the causes, and the cure.

## After the work on the rush

`ebb03fdb` has [records synced ahead](../decisions/the-rush.md), and other work. These are three pairs of storm's first 8 slots, taken in turn, with `bench/phases` beside each. No run missed an eligible duty or had a wrong head.

| Seeds 9841 to 9843 | 3fefb753 | ebb03fdb | Target |
|---|---|---|---|
| Stressed p50, ms | 358, 366, 413 | 301, 290, 320 | 280 |
| Stressed p99, ms | 688, 617, 687 | 559, 547, 642 | 540, and each under 700 |
| All eligible duties, p50, ms | 312, 330, 352 | 278, 260, 295 | |
| CPU a duty, ms | 23.4, 23.0, 23.9 | 22.3, 21.9, 25.0 | 0.6 times |
| Possible duties missed, of about 9,720 | 4, 18, 3 | 6, 15, 0 | |
| The cores' wait for their host, s | 53, 33, 39 | 47, 9, 220 | |
| Busy until 90% had signed | 77, 88, 89% | 75, 81, 86% | |
| An operator's slot: on a core; waiting for one, ms | 46; 360-382 | 47-54; 277-411 | |

| Phase | One duty in it at 3fefb753: p50; p99 | Now | Now: half have finished | 90% |
|---|---|---|---|---|
| The node has the block | 12; 319-326 | 12-14; 318-370 | 11-16 | 302-305 |
| Fetch the data | 6-7; 46-67 | 4-7; 31-65 | 21-22 | 303-310 |
| Agree | 128-133; 441-511 | 122-142; 405-480 | 240-256 | 413-436 |
| Sync the store, and sign | 15-24; 189-303 | **0.5-0.6; 73-149** | 242-257 | 414-436 |
| Collect | 97-104; 304-347 | 91-103; 227-344 | 330-352 | 493-518 |
| Submit | 7-10; 96-119 | 4-8; 83-118 | 338-354 | 494-519 |

Of the last tenth to sign, 43 to 50% had a late node, 21 to 32% needed a later round, and 15 to 23% a late or faulty fellow.
