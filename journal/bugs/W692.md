# W692: a stranger's void deposit counted as a key's funding

**Status.** Fixed.

Case: void-queued-deposit-counts-as-funding

**Found by.** A tester.

**How it showed.** With a void deposit for its key in the queue, a batch's repeat exited 0 and wrote none. It was in no release.

**Cause.** The fix of [L652](L652.md) read only each entry's key. The chain checks the signature later.

**Fix.** An entry counts only if the key has signed it. [W1201](W1201.md) does the same for the status.

**Cost.** One signature check for each queued entry of a key that is owed a deposit.

**Test.** `TestOnlyASignedDepositInTheQueueCounts`.
