# X682: a bar had the guardian sign a thief's open order

**Status.** Fixed.

Case: bar-adopts-a-thiefs-committee, bar-strands-an-api-job

**Found by.** A tester.

**How it showed.** `pool bar` gave an open creation of a stolen delegated key another member. The order then outlived the revocation, and got its deposit. The same made an honest job's keys the guardian's, so that the job failed for good.

**Cause.** `Bars` ordered every open move anew, and a new mandate clears `CreatedBy`.

**Fix.** It withdraws a delegated key's open creations. The job, batch or plan that owns one orders it again.

**Cost.** Those keys count against the delegation again.

**Test.** `TestABarAdoptsNoDelegatedKeysOrder`, and the mutant `bar-adopts-a-delegated-order`.
