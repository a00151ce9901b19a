# W777: epochs between two outages were never booked

**Status.** Fixed. Found by an outside tester. Case: gap-swallows-readable-epochs.

**How it showed.** Two whole drafts lay unused, and their epochs were called pruned.

**Cause.** The search for a gap's end stepped over them.

**Fix.** It stops at each draft, and where the reason changes.

**Cost.** None.

**Test.** `TestServeLosesNoEpochThatItCouldDraft`.
