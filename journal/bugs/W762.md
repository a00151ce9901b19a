# W762: a late handover was backdated after a later resharing

**Status.** Fixed. Found by an outside tester. Case: late-handover-is-backdated.

**How it showed.** The new operator got ten epochs from before its handover.

**Cause.** As for [L761](L761.md). The accounts fell back on the earliest epoch that the log allows.

**Fix.** As for L761.

**Cost.** As for L761.

**Test.** `TestAReportKnowsAHandoverThatTheMembersNoLongerShow`.
