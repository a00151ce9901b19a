# L631: a node that says "failed" of a sound transaction causes a second payment

**Status.** Open.

**Found by.** The author of the fix for [L601](L601.md), as what that fix leaves.

**How it shows.** A node turns the status of each receipt to 0. The wallet pays for the call twice, and then gives up. For a record, the node must hide that from the log too.

**Cause.** A failed receipt buys one more nonce, since a reorg can make an estimate too low. Nothing proves a receipt.

**Fix.** Not tried.

**Test.** `TestAFalseReceiptCostsNoSecondPayment`, which is expected to fail.
