# L1217: a consolidation came before a dated sale

**Status.** Fixed. Found by a tester. Case: consolidation-before-a-dated-sale.

**How it showed.** The buyer got the seller's income until the sale's epoch.

**Cause.** The fix of [L1208](L1208.md) compared the last customers, whose terms may lie ahead.

**Fix.** The request waits for the epoch before the sale.

**Test.** `TestNoStakeGoesToAnotherCustomer`.
