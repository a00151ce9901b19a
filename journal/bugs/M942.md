# M942: a late restart at a handover costs an epoch

**Status.** Open.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** The validators miss the epoch in which the new members were to begin.

**Cause.** The two members that run store their signing limits before a third is ready: [the decision](../decisions/members-handover.md).

**Fix.** Not tried. They could store a limit only once 2f + 1 are ready.

**Test.** `TestALateRestartAtAHandoverCostsNoEpoch`.
