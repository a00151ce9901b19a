# Deciding an attestation in two steps

**Problem.** A stressed attestation waits for three hops, and the COMMIT is about 100 ms of its p99. The default must keep agreement, land 99% of the possible duties in `late-halves.yaml`, and land no fewer than before anywhere else.

**Decision.** Proven marks, always on. [docs/two-steps.md](../../docs/architecture.md) has the rules. They replace marks with a policy, which were off by default; the second half of this file is about those.

## Proven marks

A member that marks before it has heard anybody can be stuck on a lone block. We had taken that for the price of any saved hop. But the hop that costs is the one that waits for 2f fellows, and a first hop that waits for the f nearest hides behind the others.
In storm's tail it is over before the late node has the block. So a member marks once it has f + 1 signed sightings, and passes them on.

A draw of 40,000 committees on storm's network, each with a dead member and a fifth of them of seven, gave these floors in ms. It leaves out an epoch's first slot.

| Rule | f + 1 collectors: p50 / p99 | f + 2 collectors | Loses |
|---|---|---|---|
| Three steps | 263 / 614 | 262 / 613 | |
| Marks at once | 191 / 513 | 180 / 512 | lone blocks beside a silent member; two blocks |
| Proven marks | 219 / 537 | 219 / 519 | two blocks beside a faulty member; a late mark beside a liar |

Not built:

- **Directed marks**, sent only to fellows that have lately voted. Of the five tests below, three kill the member 10 ms before the slot, and in two the liars behave until then. So each would have been sent the mark.
- **Unsigned sightings.** A liar could then draw one member into a mark that the others cannot believe.
- **A vote without the fetch,** made of the node's head event and its last answer. It would save 10 ms, but a block that changes the target would get a wrong vote.
- **Partials masked for each round,** which would combine only on a decision, and could so go with the COMMIT. A member would then sign two values of one duty.

### Measured

Whole operators in virtual time, on seeds 8101, 8102 and 8103, at the sizes given further down. Times are the stressed p50 / p99 in ms. Each run of storm has only some 300 stressed duties, so its p99 is its third slowest.

| | Three steps | Proven marks | And the waits of far committees |
|---|---|---|---|
| storm | 273 / 588, 283 / 582, 285 / 613 | 234 / 550, 248 / 512, 256 / 534 | 185 / 534, not run, 215 / 528 |
| late-halves, missed of 672 | 0, 0, 0 | 0, 0, 0 | |
| far, missed of 544 | 0, 0, 0 | 0, 0, 0 | |
| far, right heads | 286, 265, 263 | 293, 284, 267 | |
| mainnet, missed of 832; right heads | 0, 2, 0; 758, 723, 738 | the same | |

The last column has three changes together: a far committee gathers no votes, its collectors stop waiting for a last partial at 300 ms, and it calls a spare collector.
Storm's seed 8101 misses duties of a member that recovers beside a liar, and their number is not repeatable: 11 and 33 with three steps, and 9, 18 and 28 with marks. The other seeds missed none.

Real processes ran `bench/storm-small.yaml` with 40 operators and 3,000 validators, old and new at once on four cores that tests kept busy. Every eligible duty landed.

| Seed | Three steps: stressed p50 / p99, ms | As landed | Possible duties missed |
|---|---|---|---|
| 8301 | 322 / 620 | 259 / 525 | 0 and 0 |
| 8302 | 336 / 626 | 269 / 536 | 26 and 9 |
| 8303 | 330 / 625 | 260 / 531 | 0 and 0 |

The new build also has cheaper pairings, and took the same CPU a duty. The first 100 seeds of each of the simulation's 12 ranges pass.

# Marks with a policy

## Why they were off

The policy meets the bar in the scenarios below, though it breaks the promise for stressed duties in two of three runs of `late-halves.yaml`. And five of the engine's fault tests fail with it on, and pass with it off:

| Test | With marks |
|---|---|
| `TestALeaderDoesNotLoseItsRoundByWaitingForTheReportsOfLiars` | missed: two of seven lie, and three nodes lack the block |
| `TestAVoteForTheTargetGivesItsPayloadTheStatusOfMostNodes`, `TestRestartedMembersDoNotDenyTheTargetsPayload`, `TestATargetFromBeforeGloasGetsTheIndexZero` | missed: one of four is dead, and the others have three heads |
| `TestAVoteTowardsTheLeaderAloneDoesNotCostARound` | lands on the newer head, in round 4 instead of 2 |

The misses are [lone blocks](../bugs/M190.md). A policy can only guess at a lag that has yet to begin, and once a member has marked, no rule that keeps agreement gets the duty back.
A warm-up of an epoch would probably pass these tests, since each starts afresh. It would lose the same duties later, so it was not built.

## The rivals

Whole operators in virtual time, on seed 7101. Times are the stressed p50 / p99 in ms.

| Rule | Keeps agreement | storm | late-halves: missed of 672 | far: missed of 544; right heads | mainnet: right heads |
|---|---|---|---|---|---|
| Three steps | yes | 290 / 592 | 0 | 0; 309 | 745 |
| That, and a decision on all n first votes | needs a rule for leaders, which was not built | 286 / 607 | 0 | 0; 315 | 745 |
| Marks on every block | yes | 209 / 508 | **50** | **2**; 466 | 747 |
| Timed: a mark holds only beside f others | **no** | 213 / 507 | 0 | **3**; 318 | 745 |
| First policy: off once f + 1 members lag | yes | 214 / 507 | 3 | 0; 321 | 745 |
| Kept policy: off once any lags, and after a start | yes | 216 / 559 | 3 | 0; 322 | 745 |

No rule missed a duty in mainnet. All n gains nothing where a member is faulty; it moved storm's p50 over all duties from 281 to 254 ms.
The first policy failed 14 of the engine's tests. The commit "Decide attestations on marked first votes" has the rivals' code under `SK_RIVAL`, but for the first policy.

The kept policy on seeds 7101, 7102 and 7103:

| | Three steps | Kept policy |
|---|---|---|
| storm, stressed p99 | 592, 609, 590 | 559, 509, 522 |
| storm, stressed p50 | 290, 284, 290 | 216, 209, 213 |
| storm, possible duties missed | 16, 6, 3 | 8, 5, 1 |
| late-halves, missed of 672 | 0, 0, 0 | 3, 3, 1 |
| far, missed of 544 | 0, 0, 0 | 0, 0, 0 |
| far, right heads | 309, 334, 337 | 322, 335, 331 |
| mainnet, right heads | 745, 745, 732 | 745, 745, 732 |

Storm's misses are excused ones, and vary from run to run: seed 7101 gave 8 to 18 over the six rules. The two runs of late-halves with 3 misses fail the audit: 99.55% of the possible duties landed, but under 99% of the stressed ones.
All these runs predate the fix of the first wrong guess below.

The sizes: `bench/storm-small.yaml` with 640 validators; `far.yaml` with 240; `mainnet.yaml` with 48 on 16 operators; `late-halves.yaml` whole. Full-size storm has not been run with marks.

## Other runs

| Run | Result |
|---|---|
| `lossy.yaml` as real processes, since virtual time loses no packets: 960 validators, 24 operators, 24 slots, seed 7101, both at once on 4 cores | Stressed p50 / p99 of 317 / 648 ms with the setting off, and 241 / 552 with it on. Both landed all 700 possible duties. The other rivals were not run |
| 211 new seeds of the simulation, with the setting on everywhere | No disagreement, and nothing slashable. Of 11,221 duties that had to land, one was lost to a lone block (seed 6712700694) |
| `rolling-upgrade.yaml` with 160 validators and no delays, from the second release, under that release's `devnet` | **Shows little.** The first epoch's duties landed, with one and then two members upgraded. Then members were fenced, and 132 of 286 landed with the setting on and off alike. That lab gives no execution node, which is the likely cause |

## Distance to the floor

The calculated floors of full-size storm are 286 / 608 ms for three steps, and 185 / 505 for two. The target is 220 / 520.
By the medians above, marks gain 77 / 70 ms, and are 28 / 17 ms over their floor. Marks by themselves gained 81 / 84 ms on seed 7101, and the policy gave back 7 / 51 of that.
A run's first slot is never marked, and is 3% of its duties.

## No switch for the committee

The first design had each report name its sender's mark, and every member check a leader against those. All members then had to change rules in the same slot, through restarts, downgrades and lies about versions.

But each quorum of PREPAREs has one of a decision's f + 1 honest markers. So it is enough that a marker checks for itself. Reports keep their format, and no switch is needed.
A release counts first votes for other values, and not missing marks. So the links can take a mark off for an older peer.
The SECOND is sent only against a mark that has been seen, so an empty slot takes no extra hop.

## Wrong guesses

- **A leader may go by its own release.** A liar sent its SECOND to each leader and not to the marker, so every leader proposed in vain. Random play on the real code found that, and the model had not.
  A leader now needs 2f + 1, and the model has the control `leaderTrustsSeconds`.
- **Liars must be unable to turn marks off.** They can anyway, by claiming the earlier release. So one lagging member now suffices.
