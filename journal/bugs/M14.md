# M14: An absence over an epoch's edge costs that epoch, and without finality it costs until a person vouches

**Status.** Open. Found at `c99aaf23`, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure). [The keeper and the TPM](../decisions/keeper.md) have cured it for every proven start. No rule cures it in full.

**What is left.** These starts are not proven. Each costs as below, if the member was away as the epoch began or lacks its plan:

- With no TPM: a reboot, a power cut, a stop of the service, a new container, a kill or a pause of the keeper, a step of the clock, and the first start after a node's clock has jumped or had a veto.
- With a TPM: a power cut, a kill or a pause of both processes, or a step of the clock, if the member's last plan was written while the chain finalised. That costs one epoch, and locks out if finality stops just then.
- An [absence of the worker](../decisions/absence.md) over an epoch's start, [also by a cut](../decisions/one-absence.md), unless a TPM has a stamp.
- Any disk that lacks a plan, which includes a kill between a stamp and the write of its plans. And an operator that cannot reach its TPM writes no plan at all.

The pool's status and alerts name a lock-out as `locked_out`. The rest of this entry is about unproven starts.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Two pauses of 3 s over an epoch's edge do it, or one restart beside a dead member. It adds up: churn.yaml landed 97.76% of its possible duties on seed 910020. Breaks P4, P9 and P25 of [the promises](../evidence/promises.md).

**Cause.** A member that starts in an epoch cannot know what it signed there, since any disk may be old. So it waits for 2f + 1 reports or confirmations, which a committee with one more member away cannot give, or for finality.

**The arguments, checked.** Somebody who did not write [them](../evidence/recovery-rules.md#what-no-rule-can-cure) has gone through both, on paper. Both hold.

- *Fenced without finality.* Run 2 has one liar, one restore, and links and nodes that misbehave, all of which the promise of safety allows. It needs an absence long enough for a risen source to be signed. Under our rules, any absence over an edge and the validator's slot is.
- *Away across an epoch's edge.* Run 2 needs a process that started after run 1's disks were last written, and before the epoch. So the argument covers every absence but one that begins in an epoch's last second, after which no start owns the next epoch.
- Both assume that nothing shows a disk to be current. A stamp off the disk ends them.
- To adopt a plan on the 2f confirmations that a dead member leaves was tried in `model/keeper`, as `adoptsOn2f`: it has a double vote within 46,324 states.

**Fix.** Only of what was said. The status asked the absent members to come back, although one that has been down since an earlier epoch comes back fenced. It and the runbook now say so, and that only finality or a vouch helps then.

**Every cure has a price.** [A rival of the epoch plan](../decisions/notes-in-place-of-plans.md) lands every possible duty in seven of this bug's eight cases. Its entry proves that a rule which forgives an absence of A slots must refuse an unforeseen vote for A slots, and has the six scenarios that then fail.

**The first forecast** is [described with the search](../evidence/recovery-rules.md#the-forecast-as-tried). It was run again on `c99aaf23`, with each run's first epoch exempted, and failed seven fault scenarios in virtual time:

| Scenarios | Lost | Why |
|---|---|---|
| born-early, early-by-part-of-a-slot, slow-clock-and-no-beacon, slow-restart-same-slot | from the second epoch on | An epoch has one slot. The opening is all of it, so no forecast is ever written, and no plan either |
| everything-at-once | slot 12 | Finality resumes, so the forecast's source is wrong, and nothing else may be planned in the first slot |
| most-clocks-wrong | slot 8 | Members started in slot 1, too late to write a forecast |
| rolling-restart | slot 8 | By its events, one member started in slot 5, too late for a forecast, and another in slot 8 |

**The second forecast** mends those causes. It is the commit "Try a forecast of the next epoch's plan (M14)", and the next commit removes it.
A forecast counts only if it was *sealed* in the epoch's last slot. So only a process that has sealed it, or started in that slot, must keep to it or wait. A validator that is forecast for the first slot goes by the old rules.

| Scenario, in virtual time | Possible duties landed |
|---|---|
| all-restart-at-the-edge, dead-member-and-restart-at-the-edge | all 213 |
| the three of `scenarios/brief/` without finality | 94% |
| clocks-put-right, away-two-slots, restart-as-finality-stops | 71%, 42% and 41%: no gain |
| finality-comes-and-goes | all 432, where the first forecast lost 8 |
| **most-clocks-wrong**, a fault scenario | fails: 169 of 213 eligible |
| **`scenarios/costs/empty-disk-before-the-edge.yaml`** | fails: 190 of 198 eligible, and all without a forecast |

It failed no other fault scenario. Seven do not run in virtual time, and one failed in its DKG, with or without it.

That commit has its rules in `recovery.pml`, under `FORECAST`. Nothing slashable was found, but the search is not complete:

| Search | Result |
|---|---|
| three epochs, with a forecast for the second | holds in all 3,016,681 states |
| with one for the third; beside a vouch; beside a lost signing limit and the clearing | stopped after 13, 11 and 19 million states |
| five controls, one of them an uncleared member that takes its forecast | each breaks as it should |
| the controls `LATE_TAKE` and `LOW_FORECAST` | stopped after 3 and 9 million states, before they broke |

**Why it was not kept.** Both failures are the second argument's price. A member that starts in the last slot with no forecast must sit out the next epoch's first slot, and the scenario format counts that slot's duties as eligible.
So the forecast breaks a promise that holds today, and still leaves six of this bug's eight cases failing.

**Lead.** Seal some two seconds into the last slot, and hold only a process whose start may lie after that moment. most-clocks-wrong starts as the slot begins, and should then pass. That needs a rule of the clock for a moment within a slot, in `clock.pml` first.
It would forgive only absences that begin in an epoch's last ten seconds and end in the next eleven. The searches above would have to be finished, and the scenarios run with real processes.
Neither this lead nor a TPM that is written in every epoch has been tried. The second would help none of the marked cases, which have no TPM.

**Cost.** None so far.

**Tests.** Marked as expected to fail: six cases of `TestTheBriefsShareOfDutiesLands`, and two of `TestFoundScenariosLandTheBriefsShare` (`internal/lab/virtual`). Their kills and pauses hit whole machines with no TPM. `TestProvenStartsLoseOnlyTheTimeAway` lands every possible duty in seven of them if the keepers are spared, and in four with TPMs. `TestTheStatusSaysWhatEndsAFenceBesideADeadMember` passes.
`scenarios/found/long-spell-without-finality.yaml` is the same at size. No test runs it, since it had not ended after five minutes of one core in virtual time.

**Second reading,** by a model that wrote none of the above. Both arguments hold, with no hardware. Three more ways were tried on paper.

- *The fellows as the stamp.* A plan is lodged with 2f others before its use, and a start asks 2f others. Of four members, the two pairs may share only the liar.
- *A slot that no node can dispute.* An epoch's attesters depend on the last block of two epochs before, which is not final as the epoch begins. And a member knows them only by its node's word.
- *The chain's record of our votes.* The liar keeps the first signature back.

So a lost disk beside a dead member is incurable, and so is a long absence without finality. A short reboot is only a trade: the rival's notes cure it, and lose other duties. A TPM cures it with no such loss.
