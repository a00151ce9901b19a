# W1241: a job ordered its discarded validators again when the service was started

**Status.** Fixed.

Case: restarted-job-undoes-a-discard

**Found by.** A tester.

**How it showed.** The owner stopped the service, discarded a job's validators and started it. The job made them.

**Cause.** Only the running process knew where the log had stood at the job's first try.

**Fix.** Each request that queues a job is an order in the [book of orders](../decisions/standing-orders.md), and the job's file has that request's time.

**Cost.** One optional field in a job's file.

**Test.** `TestOnlyARequestAfterADiscardOrdersAJobAgain`, `TestAJobThatWasStoppedForABarGoesOn`, `TestOnlyARepeatOfAFailedJobCountsAsANewRequest`.
