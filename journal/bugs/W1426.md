# W1426: a job of v0.3.0 was called given up after a replacement

**Status.** Fixed. Found by an outside tester. Case: upgraded-job-is-called-given-up. No release has it.

**How it showed.** The job failed, and blamed the owner, who had discarded nothing.

**Cause.** A job with no order in the book took any dropped key for a discard, since a discard could leave no trace.

**Fix.** Since [P1422](P1422.md) each leaves one, so only that counts.

**Cost.** None.

**Test.** `TestAnEarlierReleasesJobOutlastsAReplacement`.
