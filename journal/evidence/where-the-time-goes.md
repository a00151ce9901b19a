# Where the time goes

**2027-01-10 · commits 3fefb753 to b12a153a · holds**

**Result:** Storm's stressed p50 fell by a quarter, to 290 to 300 ms, and its p99 to 542 and 551 ms in two runs. The third had 1,331. **No target is met in every run,** and one run with late gossip missed 13 eligible duties. An ordinary operator's CPU has hardly moved, and a dense one's is 0.39 to 0.66 times what it was.

## The targets

All ran on a 32-core AMD EPYC virtual machine with no IFMA that ran nothing else, though its host did. The two commits took turns. A cell has one figure for each seed.

| | 3fefb753 | Now | Target | Where the time still goes |
|---|---|---|---|---|
| storm, stressed p99, ms | failed, 676, 702 | 551, 542, **1,331** | 540, and each under 700: **missed** | The floor is 516. The third run had three slow slots |
| storm, stressed p50, ms | 838, 377, 400 | 290, 296, 300 | 280: **missed** | The floor is 216. The rest is [the queue for the cores](#after-the-work-on-the-rush) |
| storm with late gossip, stressed p99, ms | | 515, **1,859**, 515 | 400: **missed** | [Five steps of an errand](../decisions/the-rush.md#late-gossip) each wait for a core |
| storm, CPU a duty, ms | 33.2, 22.1, 23.6 | 19.8, 20.5, 23.5 | 0.6 times: **missed**, with 0.93 and 1.00 | [44 frames a duty](../decisions/the-rush.md#what-stands-in-the-way), none shared at this size, and a pairing at each collector |
| calm, CPU a duty, ms | 14.4, 13.6, 13.9 | 15.1, 15.1, 14.9 | 0.7 times: **missed**, with 1.05, 1.11 and 1.07 | [The two slots after the start](#calm). Later ones cost what they did |
| a seat's duty at the whale, as a ratio | | 0.45, 0.39, 0.44 | a third: **missed** | [Partials, garbage and the agenda](../decisions/dense-seats.md#the-problem) |
| the same in fixed committees | | 0.60, 0.57, 0.66 | a half: **missed** | Signing, and checking partials against each other |
| leviathan, p99, ms | 2,309, earlier | 1,263, 1,150, 1,184 | 1,000: **missed** | One goroutine makes the partials, in 830 ms |
| its peak, MiB | 2,065, earlier | 914, 915, 902 | 512: **missed** | [A struct for each validator, share keys, and room for garbage](../decisions/dense-seats.md#memory) |
| from its kill until it has started, s | a start of 60, earlier | 10.9, 9.5, 10.2 | 10: **missed** twice | The kill takes 3.6 to 4.2; then the vault is decoded |

The first pair's ratio of CPU is 0.60, but that run of `3fefb753` was starved, so it does not count. [dense-seats](../decisions/dense-seats.md#measured) has the last five rows' runs.

### Storm, whole

| Seeds 9851 to 9853 | 3fefb753 | 9c2a9575 |
|---|---|---|
| Exit | **1**, 0, 0 | 0, 0, 0 |
| The cores' wait for their host, s | 1,066, 22, 46 | 584, 31, 273 |
| Eligible duties missed, of 37,933, 38,607 and 37,418 | **690**, 0, 0 | 0, 0, 0 |
| Possible duties missed | 733, 0, 42 | 0, 0, 30 |
| Wrong heads; slashable within the promise | none | none |
| Slashed on the chain, all with over f liars | 19, 26, 17 | 22, 17, 32 |
| All eligible duties: p50, ms | 753, 331, 348 | 260, 268, 272 |
| Their p99, ms | failed, 620, 650 | 514, 493, 1,261 |
| Largest honest operator, MiB | 102, 104, 101 | 103, 108, 104 |

- In the run of 1,331 ms, slots 28, 29 and 30 had a p99 of 1,639, 1,513 and 1,229 ms, where `3fefb753` had 746, 588 and 551 on that seed. We suspect the host, which kept that run waiting six times as long. **That is not shown:** we have only each run's sum, and our first run waited longer still and was fast. The record was not kept, and the run was not repeated.
- `3fefb753`'s failed run lost half of slot 12 and stayed slow from then on.
- `41c97d5` was not run again. [Its three whole runs](../decisions/main-job.md#the-baseline) had 1,779 to 1,874 ms on the same kind of machine, with partials recorded. [Three of five slots](older-figures.md#now-and-before) had a median of 2,163.

### Late gossip

`storm-late-gossip.yaml` at `b12a153a`, cut to 16 slots. `3fefb753` has no such key. Each run exited 0, with no wrong head and nothing slashable within the promise.

| Seeds | 9857 | 9858 | 9859 |
|---|---|---|---|
| Stressed p50; p99, ms | 300; 515 | 334; **1,859** | 312; 515 |
| Eligible duties missed, of about 19,300 | 0 | **13** | 0 |
| Possible duties missed | 0 | 35 | 34 |
| CPU a duty, ms | 19.7 | 21.9 | 20.8 |
| The cores' wait for their host, s, with a small run before it | 114 | 204 | 30 |

So handed blocks take some 30 ms off the p99 of storm's good runs, on other seeds, where the floor falls by 185.
In the bad run, slots 12 and 13 had a p99 of 2,023 and 1,141 ms, and the next two about 700. **We did not trace it or its 13 misses,** and kept no record.

Two of this build's six storms thus had a few slow slots in a row, and one of `3fefb753`'s three had twenty. Each of those runs waited over 200 s for its host. A log of the host's waiting by the second would tell whether that is the cause.

### Calm

600 operators, cut to 6 slots. Every duty landed, on the right head.

| Seeds 9854 to 9856 | 3fefb753 | 2196c4df |
|---|---|---|
| p50, ms | 227, 224, 235 | 238, 232, 243 |
| p99, ms | 368, 364, 370 | 310, 301, 301 |
| The whole machine's CPU from slot 0's deadline to slot 1's, s | 18.4, 18.3, 16.5 | **42.9, 40.2, 41.2** |
| The same for each later slot | 13.3, 13.4, 13.6 | 13.6, 13.7, 13.0 |
| Largest operator, MiB | 63, 63, 63 | 69, 66, 66 |
| The cores' wait for their host, s | 18, 17, 36 | 7, 29, 7 |

So the worse p99 of [a sixth on shared cores](../decisions/the-rush.md#what-we-changed) does not show at full size. The 5.6 ms that the target started from were an eighth's, whose operators have far fewer peers.

**The extra CPU comes after a start.** One more run of each, of 4 slots with seed 9857, had `perf record -e cpu-clock -F 99 -g` on it. These are the operators' samples, of 10 ms each, up to a slot's deadline:

| | 3fefb753: slot 0 | 1 | 2 | b12a153a: slot 0 | 1 | 2 |
|---|---|---|---|---|---|---|
| All | 2,897 | 929 | 610 | 2,123 | 2,480 | 927 |
| Taking peers' profiles | 257 | under 9 | 0 | 131 | 246 | 0 |
| Writing datagrams | 638 | 66 | 51 | 306 | 378 | 67 |
| Updating the pool's log | not listed | 67 | 0 | not listed | 120 | 0 |

Each operator sends its profile to its peers around slot 0's deadline, most likely to say that it is sound. That took one second, and is now spread over three, so much of it has only moved into the next slot. But taking the profiles also costs half as much again. [M2800's cure](../bugs/M2800.md) repeats some, and we have not shown that to be the cause. **Nothing was changed.**

This pair disagrees with the three above about a later slot: it costs 1.5 times as much here, half of that between the rushes, and the same there. We trust the three, which had no profiler.

**Wrong guess.** We looked for the cause in a profile of 40 operators, whose first slots cost no more than before. It is a cost for each peer.

### Every duty on

`bench/seat.sh scenarios/bench/dense-all-duties.yaml SEED --keys dkg`: Gloas, a DKG's keys and 120 uneven committees, on the large machine. Both landed all 3,202 duties in each run.

| Seeds 9864 to 9866 | 3fefb753 | b12a153a | Ratio |
|---|---|---|---|
| µs for a seat's duty | 820, 832, 770 | 545, 574, 608 | 0.66, 0.69, 0.79 |
| p99, ms | 144, 109, 113 | 102, 81, 81 | |
| Largest operator, MiB | 161, 159, 151 | 165, 153, 164 | |

So a gain holds there, but a smaller one than with attestations alone. The cores waited under 3 s for their host in `3fefb753`'s runs; ours were not counted apart. An epoch's selections in one batch, and the registrations, were never begun.

### Duties and heads

Whole scenarios in virtual time, on seeds 9861 to 9863. Goroutines interleave differently in each run, and two builds of ours once differed by 12 heads in `far`.

| | Possible duties landed, by each commit | Right heads: 3fefb753 | 9c2a9575 |
|---|---|---|---|
| late-halves | all 672 | 454, 440, 456 | the same |
| far | all 1,984 | 1,426, 1,514, 1,179 | 1,434, **1,498**, 1,226 |
| mainnet | 19,193, 19,264 and 19,264, of 19,264 | 18,476, 18,728, 18,414 | the same |

### Each change by itself

| Change | Its own gain | Entry |
|---|---|---|
| Ballots and shared frames | an eighth of calm: 6.5 to 5.1 ms a duty, on a machine that was 15% faster too. None in a full-size storm | [one-vote](../decisions/one-vote.md#measured) |
| Sightings and proofs unchecked | 12.3 to 1.8 Ed25519 checks a slot, and 5.1 to 4.6 ms | the same |
| A beat; convicts | a whale's slot: 612 to 581 ms; 581 to 484 | [convicts](../decisions/convicts.md) |
| Rows of seats; the collector's pace | a fifth of leviathan: its start 13.2 to 9.5 to 4.6 s of CPU, its peak 424 to 298 to 275 MiB | [flat-seats](../decisions/flat-seats.md#what-each-change-gains) |
| A wide comb; a collector that waits; slabs; batches | leviathan's slot: 201, 527, 287 and 79 ms less | [dense-seats](../decisions/dense-seats.md#the-problem) |
| A handed block | on real Prysm, a lag of 1,000 ms becomes 40. In a full-size storm, [some 30 ms of the p99](#late-gossip) | [late-nodes](../decisions/late-nodes.md) |
| Records synced ahead | a sixth of storm: 18 to 43 ms of the stressed p50 | [the-rush](../decisions/the-rush.md#what-we-changed) |
| A wait for the last partial; one fellow sends the block | 11 to 20% fewer pairings; 0.45 ms a duty less in the rush. No time that we can show | the same |
| Kept workers, no timer for a submission, a shared hash | **not measured by themselves**; about 2% by the profile before | the same |

The figures of `flat-seats` each join several small changes, and those of `dense-seats` are single functions in two profiles. Most figures are from single runs.

The rest of this entry is in the order of the work. It began with a stressed p50 of 347 to 468 ms, and a p99 of 612 to 1,071.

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
