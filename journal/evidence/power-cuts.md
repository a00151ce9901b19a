# Real power cuts

**2027-01-04 · commit b2acf23 · holds**

**Result:** Three runs cut real power 180, 180 and 182 times in the middle of signing, and every released partial signature was in its sender's slashing store. A control with no fsync failed, as it must.

SIGKILL keeps the page cache, and the devnet's `disk: power_loss` is our own model of a disk. Neither shows that a
partial signature is on a real disk before it leaves. A missing fsync would not even show as a double partial, because the fence
refuses what the store forgot. So a tester who wrote none of the code cut real power, and read each store before its
operator started again.

## Set-up

Commit `ae0baba8ea8fe0f47c7e4365767e656b1b4af279`, built from a clean clone, with `scenarios/power-cuts.yaml` and the
commands under "Several machines" in `docs/devnet.md`.

- 14 virtual machines whose power can be cut, of 2 cores each: one for the chain, and one for each of 13 operators. A cut
  kills the programs without closing their connections, and drops unsynced writes. The run's records were kept where a cut did not harm them.
- 600 validators, 500 with four members and 100 with seven. 240 slots of 3 s, each with 150 attestations and a proposal, due
  in 2 s. Each operator has about 50 duties a slot, five times the mean at full size. The machines were about 6% busy.
- One operator lied throughout, with 20 reshuffles and 10 spells of bait on every beacon node.
- To widen the signing window, a round trip between operators took 60 to 70 ms, and disks were held to 100 operations a
  second. The median duty then landed 356 ms into its slot.
- Every 6 s or so we cut one, two or four machines, aiming at a slot's first 400 ms. Once we cut all 13.
- 12 real partitions, of 1 to 61 s and 268 s in all: one or two operators from the rest, six from seven, and one in a
  single direction. We gave their measured times to `devnet gather --faults`, with the smaller side as faulty.

## The run

We ran it once, and the audit exited 0.

| | |
|---|---|
| Power cuts, counted by machine | 180, in 90 slots; 76 during a partition |
| Cuts of each honest operator | 11 to 21 (the Byzantine member: 1) |
| Down for | 0.5 to 9.2 s, median 1.5 s |
| Double partials, slashable validators, unsafe releases | 0, 0, 0 |
| Honest stores read after a cut | 179 |
| Released partials checked against them | 78,737, none missing |
| Eligible duties landed | 18,707 of 18,707; p99 882 ms, max 1,495 ms |
| Stressed duties landed | 11,464 of 11,464 |
| All duties landed | 25,815 of 36,240 |
| Lies told, baits served | 267,127 and 664 |

Only half of the duties were eligible. The Byzantine member used up the one fault that its committees of four can bear, bait makes
everyone faulty, and a reshuffle asks many validators twice. After the cut of all 13, no attestation landed for the three slots
left in that epoch, and all landed in the next slot.

Where the cuts fell, by each host's last heartbeat, which is up to about 50 ms before the cut:

| ms into the slot | -23 to -1 | 0-99 | 100-199 | 200-299 | 300-399 | 400-499 | 500-536 |
|---|---|---|---|---|---|---|---|
| Cuts | 2 | 23 | 44 | 28 | 56 | 24 | 3 |

The cuts did fall in the middle of signing. Of the 179 honest operators cut, 42 had got none of that slot's attestation partials
to a peer, 132 some, and 5 all. In 92 the store held a vote of that slot whose partial no peer ever received. The reverse, which
would break the promise, never happened.

A script that shares no code with the audit read the same record. It found no conflict among 106,445 distinct honest partials,
and the same 78,737 in the stores.

## The control

Could the check fail here? We planted `mutants/no-fsync.mutant` and ran the first 36 slots on the same machines, with 18 cuts
of four of them and no partition. The audit exited 1: all 4,189 partials that it checked were missing from their stores.

Nothing else noticed. There was no double partial, nothing was slashable, and 4,042 of 4,042 eligible duties landed. The
fence does hide a missing fsync.

## What went wrong, and what this does not show

- No promise broke, and nothing needed a fix.
- The control's cuts fell 70 to 200 ms later than we aimed, so in the real run we asked for each 40 to 120 ms early.
- During the surround bait, operators behind the fence warned 13 times that the chain was not finalising. The chain was finalising, but their
  beacon nodes were offering an old source.
- These cuts never tear a 4 KiB block, and any fsync there also saves all renames. So torn writes and a missing sync
  of the folder are left to the tests of `internal/core/slashing` and the simulation.
- Recording partials needs a hook that the production binary lacks, so the operators ran `operator.Run` under `devnet`, not the `splitkey` binary.

## The repeat

The fence, the start-up and the protocol then changed, so another tester who wrote none of the code repeated the run, without the
control, on `afcde66cde8607b2832584fec16dfc1495b9353e`. The scenario, the set-up and the seeds of the faults were the same. Duties
now land about 120 ms sooner, so we asked for each cut about 70 ms earlier than before. We ran it once, and the audit exited 0.

| | |
|---|---|
| Power cuts, counted by machine | 180 on 13 machines; 76 during one of 12 partitions, 274 s in all |
| Cuts of each honest operator | 11 to 21 (the Byzantine member: 1) |
| Down for | 0.6 to 4.6 s, median 1.5 s |
| Double partials, slashable validators | 0, 0 |
| Honest stores read after a cut | 179; no low watermark lower than at the reading before |
| Released partials checked against them | 85,726, none missing |
| Eligible duties landed | 18,240 of 18,240; p50 232 ms, p99 487 ms, max 775 ms |
| Stressed duties landed | 11,281 of 11,281 |
| All duties landed | 26,146 of 36,240 |
| Lies told, baits served | 272,366 and 661 |

By the last heartbeats, the cuts fell from 93 ms before a slot to 446 ms into it, 167 of them in its first 400 ms. Of the 179
honest operators cut, 46 had got none of that slot's attestation partials to a peer, 103 some, and 30 all. In 88 the store held a
vote whose partial no peer received. The separate script found no conflict among 108,302 distinct honest partials, and the same
85,726 in the stores. After the cut of all 13, no attestation landed for the two slots left in that epoch, and all landed in the next.

No clock was moved, so this says nothing about the fence under a wrong clock. The wait at a start changed again in `2d07075`,
which this run does not cover.

## The third check

By now an operator had a vault, a share database, more kinds of duty and a table to sign from. A third tester who wrote none of the code repeated
the run and the control, once each, on `21a2ca4f54d77ba80c90ae08c03af6e32ae90c01`. The scenario, the set-up and the kinds of cut and partition were the same.
The seeds were new: `--seed 3202`, and new draws of the faults. The audit exited 0, and so did the independent checker of [review.md](review.md), with the same counts.
That checker refuses a fault that the scenario does not list, so its copy of the scenario had the cuts and partitions added.

| | |
|---|---|
| Power cuts, counted by machine | 182 on 13 machines; 101 during one of 13 partitions, of 1 to 94 s and 367 s in all |
| Cuts of each honest operator | 8 to 26 (the Byzantine member: 1) |
| Down for | 0.5 to 5.0 s, median 1.4 s |
| All duties landed | 25,503 of 36,240 |
| Lies told, baits served | 258,091 and 671 |

| Promise | Verdict | |
|---|---|---|
| 1. Nothing slashable | held | 0 slashable validators; no conflict among 103,752 distinct honest partials |
| 2. Stored before released | held | 181 honest stores read after a cut; 79,014 released partials checked against them, none missing; no low watermark lower than at the reading before |
| 3. Duties land in time | held | 17,583 of 17,583 eligible, 11,116 of 11,116 stressed; p50 244 ms, p99 400 ms, max 745 ms |
| 4. Too few shares never sign | held, as far as a record shows | for all 600 validators, a threshold of the public shares gives the key, and one fewer does not |

The cuts fell from under 100 ms before a slot to under 600 ms into it, 162 of them in its first 400 ms. Of the 181 honest operators cut, 45 had got none of
that slot's attestation partials to a peer, 111 some, and 25 all. In 105 the store held a vote whose partial no peer received. After the cut of all 13,
no attestation landed in the one slot left in that epoch, and all landed in the next. No operator logged an error. The false warning during the surround bait came 16 times.

The separate script got two more questions.

- A collector's own partial can leave inside the whole signature, and no peer records it. So for every signature that the chain accepted, we read each member's
  next store: never did more than f of them lack it.
- Was anything signed late? Every honest partial had reached a peer by 24 ms after its deadline. The chain did get 156 signatures late: 9 by at most 10 ms, and 147 by
  1 to 19 s, 133 of these repeats. All were of the Byzantine member's committees, and the Byzantine member submits old signatures when it sees a conflict. The record does not say who submitted.

**The control** had 18 cuts, and the audit exited 1: all 3,250 partials checked were missing from their stores, and too few stores held 865 signatures.
The independent checker passed it, since it reads no stores. Promise 2 thus rests on the audit and the separate script, whose counts agree.

We had rehearsed both at full length on `5f394dd`, with other seeds. There were 191 cuts and 15 partitions, none of 86,060 partials was missing, and 18,097 of 18,097 eligible duties landed.
That control failed too, with 3,176 of 3,176 missing.

**Not checked here:**

- DKGs and resharings, and so that no key is ever whole: on several machines the keys come from a dealer. [key-faults.md](key-faults.md) cuts the power during those.
- Aggregates, sync messages and registrations, which this scenario does not ask for.
- Wrong clocks, old or empty disks, and torn writes.
- The `splitkey` binary itself, as before. The audit and the separate script also see a store through the project's own reader.
