# M942: an unproven start beside a dead member, while a justified switch is due, stops the key until its handover

**Status.** Fixed for a start that the keeper proves, after [no absence of over two seconds](../decisions/absence.md). Open for any other, for which no rule is both safe and a whole cure.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** A member is back too late in the handover's epoch, and the validators miss the next one. If finality stops just after the switch is justified, the stop lasts until finality resumes.

**Cause.** The member's view shows the switch, so it is not cleared, and only two others plan. We had first blamed signing limits that the other two store too early. Their logs show that they store none.

**Fix.** A proven start [keeps its pass](../decisions/kept-pass.md). After a reboot, the former members see just what they would see had this one and the dead one handed over beside a liar, and had this one been restored. `TestARebootAtADueSwitchLooksLikeARestorePastItsHandover` in `model/startcheck` plays both runs: any pass that saves the epoch in the first slashes in the second.
Its move is a refresh, so the new members are the former ones, and there is nobody else to ask.
A smaller margin before the epoch's end would only move the moment.

**[The seal](../decisions/sealed-plan.md) does not help.** It is a promise not to hand over, and here the chain finalises and the handover is due. Any such promise must end before the handover that is wanted. So there is always an epoch in which a disk says that a handover may come, and a reboot in that epoch has the two runs above. If finality stops, seals resume two epochs later.

**What could narrow it** is the new members' word, where the dead member has no new seat, as in the marked test. 2f + 1 of them, each running since before the switch was due, would say during an epoch that they have never voted, and will not in this one. The former members would then sign in that epoch.
That alone can slash. A certificate may exist all the same, and a later vote over its watermark can surround theirs. So each new member must also take their source as its lowest. That adds a step to every epoch of such a move, and joins the proofs of two generations. It was neither modelled nor built.

**Test.** `TestAWorkerThatIsBackLateAtAHandoverCostsNoEpoch` and `TestALateRestartAtAHandoverCostsNoEpoch` are expected to fail.

**Second reading,** by a model that wrote none of the above. The argument holds for a refresh. It does not cover the two marked tests, which replace the dead member, so **those are curable, and left.**
On paper the new members' word is enough there: of 2f + 1 that promise not to vote in an epoch, f + 1 are honest, and the rest make no signature. But a promise must outlive its maker's restore, and bind its lowest source, so it is a new rule of signing across two generations.
It would save one epoch of a key that is being moved, where a second member reboots in just that epoch. That did not seem worth the risk.
