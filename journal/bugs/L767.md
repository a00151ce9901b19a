# L767: a 404 from the first node kept the second from being asked

**Status.** Fixed. Found by an outside tester. Case: one-404-ignores-the-fallback.

**How it showed.** Every epoch was lost, with no warning.

**Cause.** `draftAll` turned a lacking state into success.

**Fix.** The next node is asked unless every epoch was drafted. To lack an epoch that is not final is a failure, which the log shows.

**Cost.** None.

**Test.** `TestDraftsComeFromTheFallbackIfTheFirstNodeLacksARoute`.
