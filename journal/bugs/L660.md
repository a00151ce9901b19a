# L660: a policy that a wallet sent before the printed deadline was void

**Status.** Fixed.

Case: policy-by-wallet-is-void, policy-sent-by-wallet-is-void

**Found by.** An outside tester.

**How it showed.** `pool policy --transactions` allowed 15 epochs. Sent after three, the record was paid for and void, and the fees went on to the old recipient.

**Cause.** The policy's first epoch allowed one epoch for the block. The printed deadline was the record's expiry.

**Fix.** `latestLanding` gives the last epoch of the block on each route, and the policy begins four after it. The printed deadline is the last epoch in which every mandate of the file counts, also with `--from-epoch`, for a draft, for a delegation and for a delegated exit.

**Cost.** By default a policy that a wallet sends begins after 19 epochs, and not 5.

**Test.** `TestAnOrderMeansTheSameOnEachRoute`, `TestAWalletsDeadlineIsThatOfANamedEpoch`.
