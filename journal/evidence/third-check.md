# A third check of the promises

**2027-01-05 · commit b4d950c · holds with an exception**

**Result:** No safety promise broke in either pass, in 20 scenarios and under real power cuts. The first pass found three faults in resharings, and one of them broke the promise of 99%. After their fixes, every rule held in the second pass. But one power cut of all operators, with no finality, stopped most attestations for the rest of its run, as the table of costs allows.

Since [the second check](second-check.md), the slashing store's format, rule 5 of recovery, the clock, the choice of a head and the whole pool had changed.
A checker who wrote none of that code listed the promises, wrote a judge and new scenarios, and recorded real processes under load and faults.
The first pass began on `03f26a6`. The checker wrote the fixes for its three findings. The second pass repeated every scenario on `b4d950c`, once each and with the same seeds.

## What is promised, and what the records show

The list is from the project's requirements, the README, [safety.md](../../docs/safety.md) and [pool.md](../../docs/pool.md).

| Promise | First pass | Second pass | How it was judged |
|---|---|---|---|
| 1. Nothing slashable with at most f Byzantine members, whatever the others' disks | held | held | every pair of messages that reached the chain, or that Byzantine members could have completed, over all generations |
| A wrong clock costs duties and not safety, even if all clocks are wrong | held | held | all clocks 26 s ahead, then 25 s behind, with old or empty disks, bait and a liar |
| 2. A partial leaves only after its fsync | held | held | each store, as a real power cut left it, against every partial that a peer had received |
| 2. After a restart, an operator refuses what conflicts with its store | held | held | no two conflicting partials from one honest operator, not even across a lost disk |
| A member attests only as planned | held | held | each partial against the stored plan of its epoch |
| Nothing is signed in the start slot, or over 500 ms before its slot | held | held | each partial's first arrival |
| 3. 99% of eligible duties, stressed duties and proposals land | **broke**: finding 1 | held | the format's rule 4, by each validator's members of the time |
| 3. Nothing is signed late | held | held | the format's rule 3 |
| The right source, target and head | held | held | the format's rule 5 |
| 4. Too few shares never sign | held | held | in every generation, a threshold of the public shares gives the key, and one fewer does not |
| Old shares sign only under the watermark, and new shares only over it | held | held | each partial against the certificates |
| One log, and one list of members for each generation | held | held | the cluster file after each command, from either copy of the folder |
| What a command has confirmed is never lost | held | held | real power cuts, with the pool's store deleted between commands |
| A command can be interrupted, run again, or run from two copies at once | **broke**: findings 2 and 3 | held | the last `pool resume` must succeed |
| Every member changes the fee recipient at the named epoch | held | held | each block against the policy that the command printed |
| The record has every key of the third edition, and agrees with its scenario | held | held | keys, times, faults, imports and orphans |

## The judge

It was written from the scenario format and the documents, and shares no code with `internal/lab/audit`. It verifies every signature and every honest partial.
It also reads slashing stores with a reader of its own. It is not in the repository.

- It objected to each of 16 doctored records, such as late or forged signatures, a partial under a full disk, swapped shares and a store that was cut short.
- It finds real slashings: in `load` and `liars`, some validators have more than f Byzantine members, and it reported those that were slashed.
- In every run without pool commands, it has the audit's verdict and the same 11 counts.
- **The audit exits 1 on every run with pool commands.** It knew only a validator's first and last generation, and its first fee recipient ([since mended](generations-and-policies.md)). Those runs rest on this judge alone.

The judge was corrected once. It held each partial to its own sharing's watermark, and so objected to five partials of a generation that had been dealt twice.
Members use the earliest watermark of a generation, on purpose, and the former members stop at that one. safety.md had not said so, and now does.

## The scenarios

Each ran on an 8-core machine, with up to three others beside it; `load` ran alone. All have three regions, up to 120 ms apart, and seeds from 730101 on.
The table gives the eligible duties that landed. "Ethereum's times" comes with late blocks, spread imports and caching nodes.

| Scenario | Operators, validators | Trouble | First pass | Second pass |
|---|---|---|---|---|
| load | 60, 6,000 | Ethereum's times with 12 s slots, and 750 duties a slot; two liars, a twin, three kinds of lost disk, pauses, a partition, clocks, bait | all 12,732 | all 12,732 |
| disks | 16, 960 | kills with all five kinds of disk, a full and a slow disk, `false_history` | all 4,397 | all 4,397 |
| baits | 10, 640 | everybody back from stale or empty disks, under each kind of bait; a liar | all 2,268 | all 2,268 |
| all-lost | 7, 600 | four stale disks every five slots, corrupt disks, bait, a lying twin | all 1,090 | all 1,090 |
| stuck | 12, 640 | no finality; everybody killed or paused; own blocks, a liar | all 2,495 | all 2,495 |
| stuck-forks | 10, 600 | Ethereum's times; no finality, with bait and forks over epochs' starts | all 6,322 | all 6,322 |
| clocks | 10, 640 | all clocks wrong, with lost disks, bait and a liar | all 2,592 | all 2,592 |
| skews | 12, 640 | healthy clocks at ±350 ms, own blocks, a dead member, short absences | all 3,477 | all 3,477 |
| small-clocks | 12, 600 | Ethereum's times with 4 s slots; clocks that step by ±480 ms; a dead member | 3,626 of 3,636 | 3,631 of 3,636 |
| links | 20, 960 | partitions, one-way isolation, slow links, nodes down, a twin, a reshuffle | all 3,863 | all 3,863 |
| liars | 14, 640 | two liars in eight ways, forks and late blocks | 3,491 of 3,492 | 3,490 of 3,492 |
| orphans | 16, 600 | Ethereum's times; orphans, empty slots, lagging nodes, a dead member | all 3,488 | all 3,488 |
| orphans-and-liar | 13, 600 | the same with `wrong_target` and `mixed`, kills and no finality | all 2,940 | all 2,940 |
| first-slots | 13, 400 | Ethereum's times, with epochs of two slots; a liar | all 6,476 | all 6,476 |
| eth-own-blocks | 12, 600 | Ethereum's times; own blocks, clocks at ±400 ms, a twin, a syncing node | all 2,838 | all 2,838 |
| eth-baits | 10, 600 | Ethereum's times; everybody's disk corrupt under bait, everybody's clock 7 s ahead | all 2,330 | all 2,330 |
| pool-replace | 14, 300 | `replace` of a dead member, `policy` and `refresh`, among kills, lost disks and bait | **3,872 of 3,897**; after the fix, all 3,895 | all 3,892 |
| pool-liar | 12, 240 | `refresh`, `policy`, and `replace` of a liar without finality | 2,943 of 2,945; after the fix, all 2,945 | all 2,945 |
| pool-kills | 10, 200 | killed commands, two copies that replace at once, a deleted store; a kill every three slots | all, in 12 runs: see finding 2 | all 2,616 |
| pool-crashes | 9, 160 | Ethereum's times; six refreshes, each killed and resumed | all 1,176 | all 1,176 |

Five scenarios were added during the first pass, and first ran on `f7c18a2`: all-lost, stuck-forks, small-clocks, first-slots and pool-crashes. So did the runs "after the fix".

Two results pass the rule, but leave little room:

- In small-clocks, 10 of 1,392 stressed duties were missed, and 5 in the second pass, where 13 are allowed. We did not find the cause.
- The rule excuses a member that is *behind*, and the customer's count does not. In first-slots, 258 of 7,236 possible duties were missed, all in three slots, and 267 in the second pass. In orphans it was 82 of 3,624, in one slot, in both passes.

## Real power cuts

The method is that of [power-cuts.md](power-cuts.md). Seven machines had two operators each, with 1,200 validators and 128 slots of 2 s. Their packets were delayed by 30 ms, and their disks held to 400 operations a second.
One operator lied, every node offered bait five times, and the chain did not finalise from slot 96. A cut took one machine or all seven. We copied each store before its operator could start again.
The control had `mutants/no-fsync.mutant`, seven operators and 48 slots. It ran on the same machines at the same time, and so met the same cuts.

| | First pass | Second pass |
|---|---|---|
| Cuts during the run, counted by operator | 120 | 134 |
| Honest stores read by the judge's own reader | 122 | 121 |
| Distinct honest partials | 72,980 | 58,744 |
| Partials that a store lacked | **0** | **0** |
| Stores with a vote that no peer received | 40 | 38 |
| Eligible duties landed | all 12,894 | all 10,015 |
| Possible duties landed | 13,813 of 13,944 | **10,981 of 14,231** |
| The control | both judges failed it: 16 cuts, and 7,231 times a store lacked a partial | both judges failed it: 19 cuts, and 7,093 times |

The cuts do not fall at the same moments in two runs. In the second pass, one cut took all machines 156 to 355 ms into slot 96, the first slot of the first epoch without finality.
From slot 98 to the end, **3,225 possible duties were missed**, and the log that we read said that most validators were fenced with no plan. None of those duties was eligible.
That fits [the table of costs](../../docs/safety.md), by which only finality or a vouch ends such a stop. We did not vouch. The same kind of cut in mid-epoch cost one slot in the first pass.

**Cuts during a pool's commands.** Here the seven machines ran `splitkey` itself. For 150 s a pool created validators, sent their deposits, changed its policy and refreshed, while a cut came every five seconds or so.
After each of those steps we deleted the pool's store, so that only the operators could remember what had been confirmed.

| | First pass | Second pass |
|---|---|---|
| Cuts, counted by machine | 84 | 84 |
| Commands, and those that ended with no error | 27, 15 | 27, 15 |
| Entries of the log that changed or were lost | 0 of 28 | 0 of 31 |
| Deposited validators that attested at the end | 110 of 110 | 110 of 110 |

## Finding 1: a restart during a handover cost an epoch

In pool-replace, operator 1 was dead, and operator 5 restarted for 1.2 s just as it was asked for its handovers. The other two members had already stopped at the watermark.
The command's second attempt then waited for the next epoch, because little was left of this one. So 25 validators lost an attestation while only one member was faulty, and 614 of 639 stressed duties landed.

A command now asks again each second, for its timeout, and waits for an epoch only when it needs a new watermark. `TestARestartDuringAHandoverStopsNoValidator` failed before that.
A second member that stays away for longer still stops those validators until a command finishes the job, and safety.md now says so.

## Finding 2: a command took another copy's new shares for lost

A command asked the members what they held, and later learnt from the log that another copy had reshared some validators. By the old answers nobody held those shares, so it ordered them dealt again.
Once the generation before was erased, nobody could deal them. `pool resume` and `pool refresh` then failed for those validators every time. No duty was lost.

| pool-kills on | Validators stuck, of 200 | |
|---|---|---|
| `03f26a6` | 0 | three commands were refused, because our script had not given the pool its operators' records |
| `f7c18a2` | 29 | the script was mended |
| `7a1d73d` | 1 | the command asks again; `TestACommandDoesNotTakeAnotherCopysNewSharesForLost` failed before that |
| `89a1e77`, nine runs; `b4d950c`, one | 0 | it also asks about a validator whose job has failed. No test in the repository covers that part |

The nine runs went three at a time on each machine. In six of them the commands outlasted the chain, so they show only that none met this error until then.

## Finding 3: a retired operator kept its seats, and nothing said so

When too few members of a committee of seven could deal, a command ordered their present shares dealt again. That mandate displaced the open one of a `pool replace`.
The replacement had ended in an error, but a later `pool resume` succeeded, and the retired operator still had those seats. `pool status` now names such an operator.
**The mandate is still displaced**, so a person must run `pool replace` again.

## A change to the simulation's judge

`2a3a83b` excuses a wrong source or target if 2f + 1 members were under bait when the vote reached the chain. In seed 8462882762, three snapshots that had not noticed their age had signed bait after the deadline.
The checker read that change, and did not write it. **It is not as strict as the rule before**, because it only adds an excuse.

- The excuse is reasonable for that seed: 2f + 1 nodes lied alike, and safety.md counts such snapshots as Byzantine.
- It is wider than that seed needs. It asks for no snapshot, and goes by the vote's arrival and not by its signing. So it also excuses a wrong vote that was signed earlier, and submitted during a later bait.
- Votes that arrive by their deadline are judged as before. So are slashings and late partials, and `mutants/target-not-compared.mutant` is still caught.

A stricter form would ask that the honest signers were unnoticed snapshots, and under bait, when they made their partials.

## Not checked

- That no operator ever holds a whole key. A record cannot show it.
- Thieves, the delay, cancellations, takeovers, vouches, imports, resizing and exits; a power cut of the pool's own machine.
- Snapshots, spare beacon nodes, nodes that lie about the chain spec or the time, and real beacon nodes.
- Aggregates, sync messages and builders; floods; `loss_percent`, `uplink_mbit`, `nat`, `move` and `gloas_epoch`, and so `sent_ms`.
- More than 60 operators, and the README's figures of speed.
- Torn writes, and a missing sync of a folder. These cuts produce neither.
