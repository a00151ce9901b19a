# Independent reviews of the promises

**2027-01-05 · commit 9c92ac1 · the findings hold, but [epoch-plan](../decisions/epoch-plan.md) and [time](../decisions/time.md) have replaced the fixes to the fence and the clock**

**Result:** Five independent reviews made 34 findings; six of them got validators slashed, each with a committee's clocks wrong together and disks lost. All six are fixed, and their scenarios still pass. [The last section](#are-they-still-fixed) says which others stay open.

An independent reviewer, who wrote none of the code, listed what the project's requirements and the documents promise, recorded runs under faults, and
checked the records against each promise. Four more reviews follow, in order. Findings are numbered R and, in the fifth review, P.

**Method.** The reviewer wrote a checker, from the format of scenarios and records alone, with its own SSZ roots, Lagrange weights and rules. The checker verifies
every signature and partial with blst, the record's keys, types and times, and each count and percentile of `report.json`. It ran on
6 loaded scenarios (`l1` to `l6`: 40 to 60 operators, 1,000 to 2,400 validators, committees of 4 to 13, round trips up to 150 ms)
and 17 small ones (`s1` to `s17`), most of them aimed at a weakness seen in the code. Together they use every kind of fault, disk, lie and choice of victims (the scenario keys `do`, `disk`, `how` and `who`).
The names `l1`, `s1` and so on are the reviewers' own; the scenarios that were kept have other names in `scenarios/faults/`.
Of the audit's rules, rule 3 is that no partial signature is released unsynced or late, and rule 6 that the keys are right and the record has the partials behind each signature.

**Commits.** `4e0df63` first; then `bb776cf`, `41c97d5` and `19d1e3e` as fixes came; three scenarios on `27aab93`.
The machine was shared, with load averages of 50 to 500 on 32 cores.

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Nothing slashable with up to f Byzantine members, even with old disks | Broken four ways; held on `19d1e3e` | R7, R9, R13, R14, each with clocks wrong together and disks lost. No Byzantine member, bait or old disk broke it under true clocks |
| A wrong clock costs duties, not safety | The same | the same |
| 2. A partial only after the fsync; conflicts refused after a restart | Held | no double partial, and none under `full_disk` or ahead of `slow_disk`, in any run. The system-call test passes |
| 3. 99% of eligible duties land | Broken; two weaknesses left | R1 to R6, R8, R11; left: R3, R15 |
| Nothing is signed late | Broken by R7; held on `19d1e3e` | `s6`; see also R10 |
| Attestations name the slot's block | Held | no wrong head in any run |
| 4. Fewer than the threshold of shares never sign | Held | the share keys of every validator of every run. The dealer sees whole keys, as documented |
| A restarted member catches up if 2f + 1 answer | Broken by R8; held since `41c97d5` | `s3`, `l1`, `l6` |
| A hostile peer takes only its share | Held | `l3`, every lie with `flood` and `garbage`: no miss, at most 34 MiB an honest operator (24 to 29 in runs of like size without) |
| A twin is noticed | Held | the logs of `l3` |
| The record follows the format, and the audit judges by it | Held but for R10 | counts and percentiles were equal in every run |
| Runs side by side, exit codes, no panic | Held | up to ten at once; no panic in the logs of the first two passes, the only ones searched |

Not checked: full size, several machines and real power cuts, `vouch`, the simulation, the models, the planted bugs, fuzzing, and Ctrl-C.

## The loaded runs

Eligible duties landed. None had anything slashable.

| Scenario | Eligible (stressed) | `bb776cf` | `41c97d5` | `19d1e3e` | `27aab93` |
|---|---|---|---|---|---|
| `l1` old disks, Byzantine members, bait, no finality | 952 (556) | all | **935**, then all | all | |
| `l2` ten faults in turn on `tolerated` sets | 3,780 (3,086) | all | **3,706**, then all | all | |
| `l3` every lie, a twin, empty disks, bait | 1,520 (975) | all | all | all | |
| `l4` one slot an epoch, deadline equal to the slot | 12,012 (7,007) | all | all | **11,842** | all |
| `l5` clocks off by 450 ms to an hour | 6,526 (4,449) | 6,506 | all | 6,511 | |
| `l6` rolling empty disks without finality | 4,576 (2,559) | all | all | **4,490** | all |

Bold runs failed. Those of `l1` and `l2` ran at a load of 440 to 490, with the median wait about tripled in the slots that missed; they were
run once more, at 60. `l4` missed in one slot, with a median wait of 2.3 s, at a load of up to 180. `l6` is R15. The loaded runs of
`4e0df63` are left out: the machine froze twice for about 10 s, which showed in all runs at the same moment.

On `19d1e3e` 16 of the 17 small scenarios landed every eligible duty. The other is `s5` (R3).

## Findings

| | Severity | Scenario, and what it showed | Cause | At the review's end |
|---|---|---|---|---|
| R7 | critical | `s6`: 40 of 40 slashed. Disks lost, then clocks go back while beacon nodes lag | a lagging head seemed to confirm the clock, and the fence was lowered into the past | passes since `41c97d5` |
| R9 | critical | `s10`: 40 of 40 slashed. Clocks ahead by under a slot, then right, then disks lost | a head bounds a clock only to a slot, so the next slot was signed early | passes on `19d1e3e` |
| R14 | critical | `s16`: the same, started under the fast clock | there was no step to notice | passes on `19d1e3e` |
| R13 | critical | `s15`: 40 of 40 slashed. Disks lost, then a start with slow clocks and no beacon node | the fix for R2, as the reviewer had suggested it, fenced by the clock alone | passes on `19d1e3e` |
| R1 | high | `s1`: 168 of 294, `s2`: 21 of 147. Two clocks of seven, or all, jump ahead together | their catch-up answers closed a future slot, and a closed slot was never reopened | passes since `bb776cf` |
| R2 | high | `s4`: 69 of 189. A restart while the beacon node is down | the fence went up when the node returned, an epoch later | passes since `41c97d5` |
| R3 | high | `s5`: 7 of 48, with no fault. Committees of 10 and 13, 300 ms round trips, a late block | each round ended before its votes came | better, but marginal: 43, 43, 34 and 48 of 48, by load |
| R8 | high | `s3`: 550 of 630. A Byzantine member answers high while one member is away | the catch-up stopped asking at 2f + 1 answers, and warned nobody | passes since `41c97d5` |
| R4 | medium | `s7`: 163 of 213. 55% of clocks are wrong | peers of other committees outvoted healthy members | passes since `41c97d5` |
| R5 | medium | `s9`: 168 of 294. A clock returns from ahead on a lagging beacon node | only the head could confirm the clock | passes since `41c97d5` |
| R11 | medium | `s14`: 168 of 294. The same, from behind | the same | passes since `41c97d5` |
| R6 | medium | `s8`: 552 of 569. A reshuffle 2 ms before a slot | withdrawn duties were signed, and used up the epoch's vote | passes since `41c97d5` |
| R10 | medium | `s12`: the audit passed a record that rule 3 fails. A receiver is paused just after the deadline | the audit excused it, and the partial was stamped when the process woke | passes on `19d1e3e` |
| R15 | medium | `l6`: 4,490 of 4,576. Under load one start took 1.1 s, across an epoch's end | it fenced the next epoch; without finality that cost duties for 15 slots | open |
| R12 | low | read, not run: exit 2 for an event past the last slot, a delay of 0, or `stale` without `stale_slots` | checks stricter than the format | not checked again |

## Tests that were replaced

A second reviewer, who wrote none of these changes, checked that each replacement is as strict as the test before it.

| Change | Verdict | What was done |
|---|---|---|
| Simulation: excuse an operator while its fsync hangs (proposed) | Weaker: it excused 5 of seed 5358's 107 duties, for one miss | Not applied. The fault now ends as the devnet's does, and the check is unchanged ([simulation.md](simulation.md)) |
| p2p: a longer timeout in the test of a peer's budget (`2abff5f`) | Weaker: "never drops" was given up on purpose, and nothing said who keeps a link | Renamed. A new test checks that bursts keep a link and a flood loses it |
| qbft's `Phase`, slashing's `Holders`, the audit's paused receiver (`41c97d5`, `4a267f3`) | As strict; all three ask for more | |
| scenario: an event past the end is no error (`4a267f3`) | Right by the format, but weaker: nothing checked what it does | A test that it never happens |
| The devnet's recorder of partials stamps the simulated arrival (`4a267f3`) | Fair to rule 3: it leaves out only the receiver's own wait. But it was untested, and with jitter a partial could be stamped before the frame ahead of it | Fixed and tested |
| engine: a member with a late block | Stricter in the worst slot, weaker in the best: every slot lands within 50 ms, where two of four had to land at once and the rest by the deadline | It must cost nothing while the others are a quorum. **Not restored** where its vote is needed: the engine now waits those 50 ms on purpose |
| adversary: `equivocates`, `proposesInVain` | Weaker: neither checked any more whether the Byzantine member's attestations are valid | Both do again |
| adversary: `stalls` | Weaker: it excused every vote of the last round | It excuses only the empty COMMIT |
| engine's bad partial, `TestBothHalvesAreSubmitted`, qbft's shipped bugs and properties | As strict. The cases that went were about signed votes, which no longer exist | |
| The simulation's `dictate`, which switches consensus off | As strict: in the 12 of seeds 1 to 60 that use it, the signers refuse the same 735 conflicts as before | |

No file under `scenarios/` was changed after its first commit, and the six shared ones equal their originals.

A quorum one too small in `qbft.Bound` got through 40 s of the simulation. `TestShippedBugJustificationWithNoQuorum` and
`TestShippedBugLeaderIgnoresTheHighestPreparedValue` both catch it; the property test did not, in one run.

## The repeat check

Another independent reviewer, who wrote none of the code, repeated the check on `cb295ba`, after the fixes above, the faster protocol
and the new start-up. The load average was under 20, the machine never stalled, and each scenario ran once on that commit.

**The 23 scenarios above** passed both checkers: 33,910 of 33,910 eligible duties landed (20,889 stressed), and nothing was slashable.
That includes `s5` (R3) and `l6` (R15). The independent checker verified 520,762 partials, which are now uncompressed.

**Eleven new ones** came from reading the changed code. Six passed:

- `p1`, `p2`: the real `splitkey run` with `--no-partials`, 72 processes on one thread each and with timer slack, through kills, lost disks,
  pauses and bait. 7,599 of 7,599 landed. The independent checker has no such mode, and its rule 6 was set aside for these two.
- `s25`, members killed or paused with partials in the air: 2,642 of 2,642. `s26`, four kinds of lie and a split first round: 816 of 816.
- `s22` and `s18`, which passed but showed R17 and the lowering of R16.

| Promise | Verdict on `cb295ba` | Evidence |
|---|---|---|
| 1. Nothing slashable | **Broken** | R16, with clocks slow together and disks lost. Held under true clocks, whatever the Byzantine members did |
| 2. A partial only after the fsync; conflicts refused after a restart | Held | no double partial or unsafe release in any run. R17 hides some releases from this check |
| 3. 99% of eligible duties land; none late | Held in the loaded runs; **broken in three corners** | R18 to R20. No late partial and no wrong head |
| 4. Fewer than the threshold of shares never sign | Held | the share keys of every validator of every run |

| | Severity | Scenario, and what it showed | Cause | On `27aab93` |
|---|---|---|---|---|
| R16 | critical | `s19`: 40 of 40 slashed; `s24`: 19 of 80. Disks lost, then a restart with clocks 2 s slow | the beacon node set the fence right, but was no lower bound for it. Once the slow clock reached the same slot, the fence fell to the slot that the clock had shown before | `s19` fails, `s24` passes |
| R17 | high | `s22`: one member dead, and 44 of 88 signatures have only 2f partials in the record. So do 1,548 in nine of the 23 scenarios | the last collector's own partial goes only to the dead one. Both checkers allow one to be missing; a stricter reading of rule 6 would not | none short |
| R18 | medium | `s20`: 72 of 132. A restart in an epoch's last slot, the beacon node down until the next, another member dead | the beacon node's bound rounds up, into the next epoch | not run |
| R19 | low | `s21`: 107 of 147. The beacon node is down for over two epochs after a restart, another member dead | so long a wait is fenced at its end, on purpose | not run |
| R20 | low | `s23`: 262 of 265. Committees of 10 and 13, f neighbours cut off, 250 ms round trips, late blocks | it seems that a split first round and the silent leaders use up the time: only some members signed | 257 of 265 |

All five were open at the end of this check. Reading found no fault in the unsigned votes, the reports that justify a proposal, the
leaderless round or `Reconcile`. Not checked: full size, several machines, `vouch`, the simulation and the models.

## A third look

A third independent reviewer, who wrote none of the code, tried on `afcde66` to prove that the fence is never below a slot that may
have been signed, given only that each beacon node knows the true slot. The eleven scenarios above and two new ones ran once each
under both checkers (`p1` and `p2` without the independent rule 6, as before), at load averages of 10 to 70.

| | On `afcde66` |
|---|---|
| R16 | fixed: `s18`, `s19` and `s24` have nothing slashable |
| R17 | fixed with up to f members down: `s22` has no short signature. `s25` has 5 (84 before), all where two members of four were down |
| R18 | fixed: `s20`, 132 of 132 |
| R19 | **still fails**: `s21`, 107 of 147. It is now listed as not promised |
| R20 | **still fails**: `s23`, 262 of 265. The same |

`s25`, `s26`, `p1` and `p2` landed every eligible duty.

**The proof.** An operator votes, and answers a catch-up, only in a slot that its beacon node has reached. So a fence at the true slot of a start
covers every earlier copy, and an answer covers all up to the asker's slot. The node's bound gives that slot only if the time since
the fence went up is never overstated. That step fails.

| | Severity | What showed it | Cause |
|---|---|---|---|
| R21 | critical | `s27`: 19 of 80 slashed, with no Byzantine member. Disks lost, a restart 1.8 s slow with no beacon node, then four steps of 450 ms forward. With one step of 1.8 s (`s28`), none | the wait at a start is measured on the wall clock, and steps too small to be jumps add up. With the monotonic clock, in a scratch copy, `s27` passed |
| R22 | low | a planted bug: a collector sends twice to another collector, and to no witness. All the engine's tests pass | the new test of who gets partials counts frames, not receivers |
| R23 | low | read, not run | the bound trusts the monotonic clock's rate, which a time service can slew. And after a jump it only lowers the fence, so a snapshot resumed under a slow clock is not covered |

`TestEachPartialGoesToFPlusOneOthersAndNeedsNoPairing` is as strict as the test that it replaced: it fixes each sender's count, and
f + 1 submitters with no pairing means that every collector got every partial. It does not yet check the witness (R22).

R21 to R23 were open at the end of this look.

## The fixes

Written by the code's authors. The scenario that showed each fixed finding is in `scenarios/faults/`, and runs in `make scenarios`.
The table is as it was at the time. The fence, its catch-up and its clock bound are gone.

| Findings | Fix | Commit |
|---|---|---|
| R1, R9, R11, R14 | vote, and answer a catch-up, only in a slot that the beacon node has reached | `ae0baba`, `4a267f3` |
| R5, R7 | only the node's own clock, never its head, lets a fence come down | `41c97d5` |
| R2, R13, R15, R16, R18, R21, R23 | one bound for a start and a lowering: the end of the node's slot, less the monotonic time since. It is read beside the opening of the store | `41c97d5` to `2d07075` |
| R3 | the votes get a timer of their own; attestations no longer need a leader | `41c97d5`, `19aeb28` |
| R4 | a peer whose own clock has just been set does not count against ours | `41c97d5` |
| R6 | a reorg withdraws the old duties before its head opens the slot | `41c97d5` |
| R8 | ask the peers whose answer keeps the fence up, until f + 1 say that their answer is final | `41c97d5` |
| R10 | no partial leaves in the last hundredth of the deadline; the audit is as strict as the format | `4a267f3` |
| R17, R22 | each partial goes to f + 1 different other members | `afcde66`, `2d07075` |
| R12 | in part: an event past the end is allowed. A delay of 0, or `stale` without `stale_slots`, is still refused, with a clear error | `4a267f3` |
| R19, R20 | **not fixed.** Both cost duties only, and are listed in docs/safety.md | |

After the last of these, on `7b3e142`, the first reviewer's 23 scenarios were run once more, unchanged, and all passed its checker and the audit.
Each look so far has found a new hole in the clock rules, the last one in the fix before it. That is where the next reviewer should start.

## A fourth look

A fourth independent reviewer, who wrote none of the code, read `2d07075` and ran nine earlier scenarios (`s18` to `s20`, `s22`, `s24` to `s28`)
once each on `03c1d3e`, whose code is that of `7b3e142`. All passed both checkers: 4,088 of 4,088 eligible duties, nothing slashable. `s25` had 26
signatures one partial short, all with two or three members of four down. The records of the 23 scenarios on `7b3e142` show 33,910 of 33,910, and nothing slashable.

R21 and R22 are fixed, and reading found no new way to be slashed within the assumptions. Both changed tests are as strict as before: one fails without
the margin, the other with R22's planted bug. No test of the engine fails if the wait goes back on the wall clock; that is left to `clock-creeps-forward.yaml`.
R23 is half fixed: slewing is covered, but a snapshot resumed under a wrong clock is only excluded, in docs/safety.md.

| | Severity | What showed it | Cause |
|---|---|---|---|
| R24 | medium, **open** | `s29`, which is `s20` with the beacon node down for 5.4 slots, not 2.05: 69 of 99, so promise 3 broke. Without the margin, in a scratch copy, 99 of 99 | R18 again: the tenth taken off the wait carries the fence into the next epoch, and with another member dead it stays there. It costs duties only, and is now listed in docs/safety.md |

**R24 was fixed after this check.** The margin was there because a time service can slew Go's monotonic clock. The operator now reads one that is never slewed, and takes off
only a thousandth (`58fae35`). The scenario is `restart-in-last-slot-longer-wait.yaml`. On that commit the authors ran the first reviewer's 23 scenarios and checker again,
and all held. No reviewer has read that change.

## The signing path, with every duty

A fifth independent reviewer, who wrote none of the code, read the signing path as it stood after the new duties, several beacon nodes, forks and changing seats.
The reviewer extended the first checker to forks, sync messages, aggregates, contributions and registrations. For the votes inside an aggregate the checker takes the chain's word.
All runs had keys from a DKG, and each ran once on a commit, at load averages of 15 to 170.

| Commit | Runs | Eligible attestations and blocks landed |
|---|---|---|
| `c81e5b6` | the first reviewer's 23 scenarios | 33,910 of 33,910 |
| `1bb82dc` | 100 drawn at random, with every `do`, `disk` and `how`, 40 of them with all duties; 11 corners; 6 of the clock slashings with all duties; one of all duties under load | 11,213 of 11,213 |
| `1bb82dc` | `whale.yaml` | 16,016 of 16,016 |
| `f562864`, `c82e134` | 29 of those and P1's attack in two sizes, after the fixes | 7,399 of 7,399 on each |

All passed both checkers. The drawn scenarios found nothing; all findings but P10 came from reading.

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Nothing slashable | Held in every run. Its assumption about several nodes was **false** | P2, P5 |
| 2. A partial only after the fsync | Held | no double or unsafe partial. Only those of attestations and blocks are recorded |
| 3. 99% land, none late | Held against the devnet's Byzantine members; **broken** by two new ones | P1, P4; and P6 |
| 4. Fewer than the threshold never sign | Held | the share keys of every validator of every run |
| Nothing is signed under an unknown fork, or on a syncing or optimistic node | Held | no signature under that fork; no attestation or block partial in a slot that began after the node went bad |
| Blocks and registrations pay the fee recipient | Held in every run; **not for a Byzantine member's blinded block** | P3 |

| | Severity | What showed it | Cause | On `c82e134` |
|---|---|---|---|---|
| P1 | high | real processes: one Byzantine member sent each member one frame of 5 MiB, and 14 of 55 duties landed | a block of a million tiny transactions took 2.3 s to hash. All members took that for a pause, and fenced the epoch | fixed (`4846cf0`): 55 of 55 |
| P2 | medium | unit tests: with a wrong local node and a right spare, the fence was a slot low, or a slot began early | at a start a spare node got one short wait for four requests, and after one late answer it got none | fixed (`4846cf0`) |
| P3 | medium | read: with `builder`, a lying leader can keep a block's fees | whom a blinded block pays cannot be checked | not promised |
| P4 | medium | real processes: 109 of 120 aggregates, under one Byzantine member of four | an aggregate's summed signature cannot be checked either. The devnet's Byzantine members had never told all members the same false one | not promised |
| P5 | medium | a unit test: one wrong index from a node, once, made the operator refuse every later list of duties | the index was stored for good. Catch-up answers also named a validator by its index alone | fixed (`4846cf0`) |
| P6 | medium | a unit test: a clock was an hour ahead for one slot, and the operator then signed in 1 slot of 25 | a fence came down only if every pool's peers agreed, and one committee was dead | fixed (`f562864`) |
| P7 | low | read: a nil pointer, if a wrong index is reported in the first instant of a start | the code that follows the beacon node started before the engine's driver was set | mended in `53430c8` |
| P8 | low | read: a wrong index that is no active validator's is never noticed. A node that hung is not waited for at the first question after its return | left over from P5 and P2 | the index is mended: see [a node's word](../decisions/a-nodes-word.md). The rest is open |
| P9 | low | read: a late block's job can take waiting attestations' jobs with it | a batch is dropped by its last job's deadline | mended in `53430c8` |
| P10 | medium | `whale.yaml` spent 322 s on its keys, before 192 s of slots | the DKG is the default, and one operator is in nearly every committee | open |

The two tests that the fixes changed are as strict as before. Not checked: full size, a real beacon node, several nodes for one operator with real processes,
a resharing during a run, and the timing of the signing table, which was only read.

## The check after those fixes

On `0ef1bd9`, after the last fixes, the 31 runs passed both checkers again: 7,399 of 7,399 duties, and nothing slashable. `make key-faults` passed too; its runs of 316 seats missed 22 of 35,798 and 16 of 34,420 eligible duties.
Two changed tests of the engine and one of the pool caught four planted bugs of four, and the new checking script of the [power cuts in DKGs](key-faults.md) caught 21 removed shares of 21. The [endurance run's](endurance.md) old test of the store was wrong: it failed two stores that did not leak. The new test catches the same five that grew.
**One rewritten test was looser.** The test of a replacement among Byzantine members no longer required the rescue of a committee of 4 with a Byzantine and a dead member, and allowed 24 slots for a move, not 11. The old test is back beside it (`30c8510`), and passes.
No test required the log's warning of a missed duty any more; since `83ccd95` one does again.

[last-check.md](last-check.md) has the check that came after this one.

## Are they still fixed?

We checked again on 2027-01-05, at `9c92ac1`. This was done by a developer, and is no independent review.
Twenty scenarios that came of these reviews ran once each, unchanged, on whole operators in virtual time, and all passed the audit. No scenario file has changed since `83ccd95`.

| Findings | What was run | State |
|---|---|---|
| the six slashings: R7, R9, R13, R14, R16, R21 | `back-in-time`, `early-by-part-of-a-slot`, `slow-clock-and-no-beacon`, `born-early`, `slow-restart-late-head`, `slow-restart-same-slot`, `clock-creeps-forward` | fixed, by other rules than those above |
| R1, R4, R5, R11 | `two-clocks-ahead`, `all-clocks-ahead`, `most-clocks-wrong`, `clock-and-lag`, `lagging-all-round` | the same |
| R2, R8, R18, R24 | `restart-without-beacon`, `late-answer`, `restart-in-last-slot`, `restart-in-last-slot-longer-wait` | the same |
| R19 | `back-long-before-the-beacon` | **fixed since**: this entry still called it open |
| R3, R6, R10 | `far-and-late`, `reshuffle-at-the-edge`, `paused-after-deadline` | fixed. R3 depended on load, which virtual time leaves out |
| R17, R22, P1, P2, P5, P6 | their unit tests, in `core/engine`, `eth/duty` and `eth/beacon` | fixed |
| P9 | read: each job is dropped by its own deadline | fixed |
| R15, P7 | nothing: the start has been written anew | not checked |
| R12 | read | in part, as before |
| R20, R23, P3, P4 | read [docs/safety.md](../../docs/safety.md) | open, and listed there as not promised |
| P8, P10 | P8's index: [a node's word](../decisions/a-nodes-word.md) | the rest is open, as far as we know. The whale's DKG [last took 271 s](../decisions/dkg.md#the-cost) |
