# S25: a plan that v0.1.0 had written counted as a clearing

**Status.** Fixed. While a member still runs v0.1.0, nothing keeps it from signing from an old disk.

**How it showed.** A guard opened a store of v0.1.0 with a plan from after a successor's watermark, and was cleared although the witnesses showed that watermark.
So former members that went back to old disks under that release, and planned there, went on after the upgrade until a certificate reached them.

**Cause.** A plan for an epoch is taken to show that the member was cleared then. v0.1.0 planned with no clearing, and nothing said who had written a plan.
The model found three more ways for such a plan to count: as the plan that a start finds, as a fellow's report under rule 3, and as a fellow's confirmation.

**Fix.** Rule 1 of model/clearing: for a member that is not cleared, no plan of v0.1.0 counts.

- The store marks each plan that a cleared member writes. An unmarked one ends no doubt, and counts for its epoch only once the member is cleared.
- Reports and confirmations have new tags in version 10 of the links. Under the old tags they still lower a lowest source, but their plans count only for a member that is cleared.

**Cost.** None where the witnesses answer and nothing is in doubt: the upgraded member signs under the plan that it finds as soon as they have.
Otherwise it does not sign, and its fellows on v0.1.0 cannot clear it. That is so while over f witnesses are down, with an unfinished resharing or stop in the log, and in a pool that has had a takeover.
[The runbook](../../docs/operator.md#upgrade) says what to do then.

**Tests.** `TestAPlanOfAReleaseWithNoClearingEndsNoDoubt` showed it. Also `TestAPlanOfAReleaseWithNoClearingCountsForItsEpochOnlyOnceWeAreCleared`,
`TestFellowsOfAReleaseWithNoClearingCountOnlyOnceWeAreCleared`, `TestPlanFramesOfVersion9AreReadAndWrittenAndKnownAsSuch`, and the model's controls `old*`.

**Attacked.** By running: each of the three guards was taken out, and a test failed. By reading: a plan that does not count is still never replaced, still sets the lowest source, and is held to any signing limit once it counts. Nothing was found.
Builds between v0.1.0 and this fix speak version 10 with the old tags, and cannot read the new ones. None was released.
