# A fourth check of the promises

**2027-01-05 · commit de59226 · holds with an exception**

**Result:** No safety promise broke in seven scenarios, each run twice. The last pass had 658 real power cuts, and no store lacked any of 148,283 released partials. Every eligible duty landed, but for 31 in one slot of churn. Of the *possible* duties, storm landed 99.73% and churn only 99.03%. Three harsher runs landed 91 to 97%, as the table of costs allows.

A checker who wrote none of the code listed the promises, wrote a judge, and recorded real processes under load and faults.
The first pass ran on `675124c`. Round timers, the watch of a clock and the pool's handover were then mended, so the second pass ran on `de59226`, with new seeds.
Each scenario ran once in each pass, and this page has every one of those runs. Short rehearsals on earlier commits had other seeds, and broke no promise but in the control.

## What is promised, and what the records show

The list is from the project's requirements and from [safety.md](../../docs/safety.md). The verdicts are those of both passes.

| Promise | Verdict | How it was judged |
|---|---|---|
| 1. Nothing slashable with at most f Byzantine members, whatever the others' disks | held | every pair of messages that reached the chain, or that Byzantine members could have completed |
| A wrong clock costs duties and not safety, even if all clocks are wrong | held | all clocks 26 s ahead, then 25 s behind, with old or empty disks and bait |
| 2. A partial leaves only after its fsync | held | each store, as a real power cut left it, against every partial that a peer had received. None came from a full disk, or sooner than a slow one allows |
| What was saved is never lost | held, for slashing stores | no low watermark was lower than at the cut before |
| 2. After a restart, an operator refuses what conflicts with its store | held | no two conflicting partials from one honest operator |
| A member with an old or empty disk catches up before it votes | held | no such pair across a lost disk either |
| Nothing is signed in the slot of a restart, or over 500 ms before its slot | held | each partial's slot and first arrival |
| 3. 99% of eligible duties, stressed duties and proposals land | held | the format's rule 4 |
| 3. The same, counting every *possible* duty | **held in storm, churn, home and lossy; not in the other three** | see [the misses](#the-misses) |
| 3. Nothing is signed late | held | the format's rule 3. Between healthy members, the latest partial came 450 ms after its deadline. The chain got 59 signatures late, by at most 81 ms, all from committees with a Byzantine member |
| The right source, target and head | held | the format's rule 5 |
| 4. Too few shares never sign | held, as far as a record shows | for every validator, a threshold of the public shares gives the key, and one fewer does not |
| 4. No operator holds a whole key | not checked | a record cannot show it |
| Old and new shares never conflict; a stop's history is complete; a generation has one list of members | not checked | no pool command ran. See [the third check](third-check.md) and [the pool's second review](pool-second-review.md) |
| What a thief or a standing rule cannot do; a node's wrong word does not last; a snapshot notices | not checked | |

## The judge

It was written from the scenario format and the documents, and shares no code with `internal/lab/audit`. Both use the BLS library blst. It is not in the repository.
It verifies every attestation, block and honest partial. After real power cuts it reads copies of the slashing stores with a reader of its own.

- In all 15 runs it has the audit's verdict, and the same counts of all, possible, eligible and stressed duties.
- It named the right rule for each of 14 doctored records. Those had late or forged signatures, swapped shares, stores with entries removed, or a wrong source, target or head.
  Others had partials that were early, late, missing, or from a full or slow disk, or hid who was Byzantine.
- It finds real slashings. Some validators drew more than f Byzantine members, and it reported as many slashed as the chain did: 28 in the first storm.
- **The control failed, as it must.** That run had `mutants/no-fsync.mutant`, on 13 of the machines of the first pass, and so met 129 of the same cuts.
  The stores lacked all 40,338 partials that the judge checked, and the audit exited 1 too. Nothing was slashable, so only the stores show that bug.

## The runs

All machines were virtual. All runs of a pass started together, with partials recorded. The seeds are 840101 to 840107, and then 840201 to 840207, in the order of the table. The control's is 840108.

| Run | Operators, validators | Machines | Trouble |
|---|---|---|---|
| storm | 600, 40,000 | five of 8 cores, then four, and one for the chain | `storm.yaml` |
| churn | 60, 4,000 | one of 8 cores, then of 4 | `churn.yaml` |
| home | 42, 1,344 | the same, with real packets | `home.yaml` |
| lossy | 60, 4,000 | one of 8 cores, with real packets | `lossy.yaml` |
| Gloas | 20, 1,200 | one of 4 cores, with real packets and 1% loss | every kind of duty, and the fork in slot 40 of 96. Two liars; 72 kills, one across the fork; everybody back from a disk of four epochs before; three kinds of bait |
| clocks | 12, 640 | one of 2 cores | all clocks wrong, twice; everybody's disk corrupt, stale and empty in turn, under bait; a twin, full and slow disks, a fork, a partition, no finality |
| power cuts | 39, 1,800; then 26, 1,200 | one core for each operator, and a machine for the chain | `power-cuts.yaml` with three times its operators, validators and liars; then with twice those, for 168 slots |

Storm and the power cuts had a dealer's keys. The others made theirs in a DKG. Times are the p99 of eligible duties, in milliseconds.

| Run | `675124c`: eligible | possible | p99 | `de59226`: eligible | possible | p99 |
|---|---|---|---|---|---|---|
| storm | all 37,917 | 38,557 of 38,637 (99.79%) | 638 | all 38,359 | 38,852 of 38,956 (99.73%) | 682 |
| churn | all 13,846 | 14,073 of 14,185 (99.21%) | 273 | 13,720 of 13,751 (99.77%) | 14,026 of 14,162 (99.03%) | 360 |
| home | all 2,682 | all 2,682 | 1,568 | all 2,687 | all 2,687 | 1,588 |
| lossy | all 7,687 | 7,889 of 7,920 (99.60%) | 558 | all 7,681 | 7,894 of 7,901 (99.91%) | 534 |
| Gloas | all 10,735 | 11,085 of 11,406 (97.18%) | 384 | all 10,781 | 11,061 of 11,390 (97.11%) | 382 |
| clocks | all 6,355 | 6,362 of 6,974 (91.22%) | 239 | all 6,363 | 6,371 of 6,989 (91.15%) | 244 |
| power cuts | all 46,816 | 54,175 of 57,833 (93.67%) | 238 | all 20,337 | 24,698 of 25,958 (95.14%) | 204 |

Under Gloas, the audit also counted every eligible aggregate, sync message, contribution, payload attestation, preference, builder auth and envelope as landed, in both passes.

## Real power cuts

The method is that of [power-cuts.md](power-cuts.md). A round trip took 60 to 70 ms, and disks were held to 400 operations a second.
Every 6 or 9 s a cut took a fixed quarter of the machines, or all of them. We aimed at a slot's first 400 ms, since the median duty landed in under 200. We copied each store before its operator could start again.

| | `675124c` | `de59226` |
|---|---|---|
| Cuts, counted by machine | 928 | 658 |
| Those in a slot's first 400 ms | 736 | 595 |
| Down for | 0.5 to 2.0 s, median 0.7 s | 0.5 to 1.1 s, median 0.7 s |
| Honest stores, read by the judge's own reader | 867 | 602 |
| Released partials checked against them | 341,965 | 148,283 |
| Partials that a store lacked | **0** | **0** |
| Stores with a vote that no peer received, so cut in the middle of signing | 73 | 159 |
| Whole signatures checked, and those that over f members' stores lacked | 81,153 and 0 | 34,935 and 0 |
| Lies told, baits served | 864,434 and 2,016 | 407,973 and 991 |

## The misses

**Eligible: 31, all in slot 74 of churn's second pass.** That is 0.23% of its eligible duties, and 17 of its 4,885 stressed ones.
All 57 living operators were killed in slot 72, and started again together on one machine of 4 cores. By their logs, those starts took 0.8 to 3.5 s.
In slot 74 the median duty took 857 ms. The busiest operator lost 32 of its 33 duties, and named one for which it had heard no other member. One of the four busiest sat in 28 of the 31 committees. Slot 75 had no eligible miss.
On 8 cores, in the first pass, the slow slot was 73, which the format excuses. So we believe that the smaller machine was the cause.
**That is not proved**, because the code and the seed changed too. We did not run it again.

**Possible, but excused.** Each of the other misses had a member that was recovering, or came after a reshuffle. Both are in [the table of costs](../../docs/safety.md).

| Run | First pass | Second pass | What the records show |
|---|---|---|---|
| storm | 80 | 104 | mostly a committee of four with a liar, and a recovering member that gave no partial |
| churn | 112 | 105 | mostly a dead member beside a recovering one. Over nine in ten came while the chain did not finalise, and they had not stopped when the run ended |
| lossy | 31 | 7 | a recovering member, beside a liar or a slow member |
| Gloas | 321 | 329 | about 230 were in the last slot of an epoch in which six members, or all, came back with old disks |
| clocks | 612 | 618 | the rest of each epoch in which all clocks were put right |
| power cuts | 3,658 | 1,260 | 2,653 and 1,039 came after the scenario's reshuffles. The others had a recovering member |

Churn leaves almost no room: six more misses would have taken it under 99% of its possible duties. A longer spell without finality would probably do that.

## Not checked

- Any command of a pool: resharings, stops, exits, takeovers, thieves and the standing rule. **So no run here exercised the last fix to the pool's handover**, though the second pass was built with it.
- That no operator ever holds a whole key.
- Aggregates, sync messages, payload attestations, preferences, envelopes and fees, by our own judge. Only the audit judged those, and whether each record agrees with its scenario.
- Each partial against the stored plan of its epoch. After a simulated kill, the judge saw a store only through the project's reader.
- Storm over a real network, or with keys from a DKG; real partitions; `move`; floods; orphans; snapshots; spare and real beacon nodes.
- Torn writes, and a missing sync of a folder. These cuts produce neither.
- The `splitkey` binary itself: to record partials, operators run the same `operator.Run` under `devnet`.
- The control, on `de59226`. The slashing store did not change between the passes.
