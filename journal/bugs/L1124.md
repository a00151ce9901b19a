# L1124: an account that the pool had named by mistake was never a customer's own

**Status.** Fixed. Found by an outside tester. Case: undone-policy-pays-a-customer-twice.

**How it showed.** The payouts owed the customer the fees that its account had got already.

**Cause.** Each account that the pool's policy had ever named counted as the pool's.

**Fix.** The payouts ask whose such an account is: [L1215](L1215.md).

**Test.** `TestABlocksValueComesOffThePayoutOfWhoeverHasGotIt`.
