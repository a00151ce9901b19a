# S1300: holders take a true opening for the false one of a named or former guardian

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: none; only a test in virtual time has shown it

**Found by** the author of the fix for [S544](S544.md), as what that fix leaves.

**How it shows.** The holders of a key and their witnesses have a log that ends between a guardian's naming and its confirmation. That guardian admits other witnesses, and migrates with a halt of the key. The holders see the opening, reach nobody who has its log, and sign on.
A guardian that has signed a takeover, and migrates the dropped branch after it was replaced, does the same.

**Cause.** Such a guardian can make that very record up alone, which is [X941](X941.md) and [M162](M162.md). `TestSomeFalseOpeningsAreTrueOnesOfALogThatTheReaderCannotRuleOut` builds it. The holders must stop for both or for neither.

**The fix that we refused.** Any opening that a member cannot explain could end its lease. Then one such guardian, with no fault and no helper, stops every validator for good, in a pool whose members sign no exit either. That loses more than it saves.

**A second reader,** on paper: the two records do look alike. But that shows a choice, and no impossibility. To stop for both is safe, so this leaves a slashing open for the sake of duties.

**Tests.** Marked as expected to fail: `TestAnOpeningByAGuardianWhoseConfirmationWeMissedEndsTheLease`. `TestAGuardianThatNeverTookOverEndsNoLease` is its twin, and passes.
