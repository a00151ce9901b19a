# L773: a user's deposit was booked as a builder's payment

**Status.** Fixed. Found by an outside tester. Case: deposit-is-booked-as-a-bid.

**How it showed.** A promise of 0.01 ETH was booked as 32 ETH.

**Cause.** Any last transfer to the fee recipient counted.

**Fix.** The payment is at most the promise, and a stranger's transfer counts only if it equals that.

**Cost.** What a builder pays over its promise is not counted.

**Test.** `TestAnExecutionPaymentIsAtMostWhatWasPromised`.
