# W693: a job that waited for finality undid a discard

**Status.** Fixed.

Case: waiting-job-undoes-a-discard

**Found by.** A tester.

**How it showed.** The owner discarded a waiting job's validators, and the job ordered them again with no new request. It was in no release.

**Cause.** A job now frees the folder while it waits, and each try orders what the log lacks.

**Fix.** A discard ends the job's order in the [book of orders](../decisions/standing-orders.md), and a later try then fails. [W1241](W1241.md) says what the first fix missed.

**Cost.** None.

**Test.** `TestADiscardEndsAPausedJob`.
