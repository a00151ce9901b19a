# W693: a job that waited for finality undid a discard

**Status.** Fixed.

Case: waiting-job-undoes-a-discard

**Found by.** A tester.

**How it showed.** The owner discarded a waiting job's validators, and the job ordered them again with no new request. It was in no release.

**Cause.** A job now frees the folder while it waits, and each try orders what the log lacks.

**Fix.** A later try fails if the folder or its store has noted a discard since the first. A discard in a folder with another store, or before a restart of the service, is not seen.

**Cost.** None.

**Test.** `TestADiscardEndsAPausedJob`.
