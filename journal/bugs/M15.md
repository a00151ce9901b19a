# M15: A reshuffle, or a source that rises in mid-epoch, costs the rest of the epoch

**Status.** Narrowed: a plan follows its validator to a later slot. The rest has no safe fix. Found at `c99aaf23`, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A reshuffle, or a source that rises in mid-epoch, costs the rest of the epoch. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** A member keeps to the one plan that it wrote for the epoch: one slot and one source for each validator. That is what makes an old disk safe.

**The argument, checked.** Somebody who did not write [it](../evidence/recovery-rules.md#what-no-rule-can-cure) has gone through it, on paper. It holds, as a choice between two promises.
Run 1 is a short absence, after which every duty is owed at once, with or without finality. Run 2 has no liar, and needs only restored disks and nodes that go back to a branch. The promise of safety allows both.
So a rule that follows a validator to an earlier slot, or to a higher source, must give up the short absence. [The rival rule](../decisions/epoch-plan.md) did that for the slot.
The argument does not cover a move to a later slot. But a new draw moves about half of the waiting validators to an earlier one, so no rule that keeps both promises lands 99% after an early reshuffle.

[Notes in place of plans](../decisions/notes-in-place-of-plans.md) follow a rising source after 16 to 32 slots, and land 191 of `reshuffle-early`'s 211. By that entry's bound, no rule follows sooner than it forgives an absence.

**Mended: `move-later`.** The process that wrote a plan moves it to a later slot, if it has not signed, confirmed or adopted in the epoch (`core/recovery/move.go`). No frame or format has changed, and a member of v0.3.0 just keeps its plan.
`scenarios/brief/reshuffle-early.yaml` lands 182 of 211 possible duties in virtual time, where it landed 158. It costs an fsync in each slot in which plans move.

The rule as first searched moved a plan as soon as its slot was past. With members a slot apart, `model/keeper` finds a double vote for that (`movesAtOnce`): a mover is restored, and confirms the old plan to a slower member.
So a plan waits one slot more, and a validator that is drawn into the very next slot is still lost. Under Izar a plan also binds a leaf, which that model lacks, so no plan moves there.

**The same cause fails `scenarios/bench/flood-and-old-disk.yaml`** in its worker form (case K3). In virtual time, 6 of 6 seeds failed, and none without its last bait. The flood plays no part.
The nodes name an old source as an epoch begins, and the epoch before had no quorum. So no signature rules that source out, the members plan for it, and the true one then rises in mid-epoch.
Tried: a fallen source waits for the validator's slot, even if it is the one last signed. The scenario then passed on the one seed that we ran. But [that rule was undone before](../decisions/epoch-plan.md#smaller-choices): where the earlier plan was the wrong one, restarts during the wait find no plan. So it was left out, though that entry's seed no longer shows the loss.

**Tests.** `TestPlansFollowAReshuffleToLaterSlots` (`internal/lab/virtual`), `internal/core/recovery/move_test.go`, and the three mutants `moves-a-*`. Marked as expected to fail: `TestAnOldSourceAsAnEpochBeginsCostsOnlyItsOwnSlots`, `TestTheBriefsShareOfDutiesLands/reshuffle-early` (`internal/lab/virtual`), `TestASourceThatRisesInMidEpochCostsFewAttestations` (`internal/lab/virtual`).

**Second reading,** by a model that wrote none of the above. The argument holds, and is a trade. What forbids a second plan is that an unproven start trusts the plan that it finds. If only proven starts did, a process could plan again before it has signed, and each reboot beside a dead member would cost its epoch. Reboots are common, and such reorgs are not.
It assumes nothing off the disk, and that is a gap. An operator with a TPM could mark there, before it plans again, that the epoch's first plan is void, and use no found plan without asking the TPM. That is one write for each such reorg.
It would help a committee with 2f + 1 TPMs, and none of the marked cases. It needs a new proof that one plan is chosen, and was not modelled.
