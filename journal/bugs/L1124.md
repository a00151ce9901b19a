# L1124: an account that the pool had named by mistake was never a customer's own

**Status.** Fixed. Found by an outside tester. Case: undone-policy-pays-a-customer-twice.

**How it showed.** The payouts owed the customer the fees that its account had got already.

**Cause.** Each account that the pool's policy had ever named counted as the pool's.

**Fix.** An account is the pool's only while it is the pool's recipient, or if it was that when the validator was given it.

**Cost.** The log cannot tell whose an account is. One that the pool has left, and then gives to a validator, counts as that customer's.

**Test.** `TestABlocksValueComesOffThePayoutOfWhoeverHasGotIt`.
