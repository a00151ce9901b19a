# S1889: an imported key signs beside signatures that its members do not know of

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#an-imported-key-runs-nowhere-else), and that entry has the second reading of the argument below.

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** The old client is silent during the check, and votes in the committee's first epoch. The committee signs too. A vote for a later epoch that the history lacks, or that `--overrule-history` has dropped, has the same cause. To the members that is any healthy import, so it has no test of its own.

**Why no fix is possible.** The keystore signs with no member's help. Until both have signed, the members see just what they would if it had been destroyed.

**Test.** `TestAClientThatResumesAfterTheCheckLooksLikeOneThatIsGone` passes, and has replaced the marked test.
