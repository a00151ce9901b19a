# S1300: holders take a true opening for the false one of a named or former guardian

**Status.** Fixed.

Case: none; only a test in virtual time has shown it

**Found by** the author of the fix for [S544](S544.md), as what that fix leaves.

**How it shows.** The holders of a key and their witnesses have a log that ends between a guardian's naming and its confirmation. That guardian admits other witnesses, and migrates with a halt of the key. The holders see the opening, reach nobody who has its log, and sign on.
A guardian that has signed a takeover, and migrates the dropped branch after it was replaced, does the same.

**Cause.** Such a guardian can make that very record up alone, which is [X941](X941.md) and [M162](M162.md). `TestSomeFalseOpeningsAreTrueOnesOfALogThatTheReaderCannotRuleOut` builds it. The holders must stop for both or for neither.

**Fix.** Each opening that may count by another copy of the old log ends the lease. The test of credibility is gone. The model's control is `picksOpenings`.
We had first refused this for its cost. A second reader pointed out that this left a slashing open for the sake of duties.

**Cost.** One such guardian, with no fault and no helper, now stops every validator of an unmigrated pool for good. Before, it could only bar the migration. The stake can still leave by a withdrawal request.
A pool that follows the upgrade's steps has no such record on its lane, and signs throughout.

**Tests.** `TestAnOpeningByAGuardianWhoseConfirmationWeMissedEndsTheLease`. Its twin, `TestAGuardianThatNeverTookOverEndsNoLease`, is now marked as X941.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** There is no lease. A share of the old log signs only once its own member has read the final opening. Members on v0.3.1 keep the rules of that release.
