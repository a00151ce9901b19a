# W783: receipts with more gas than their block doubled the fees

**Status.** Fixed. Found by an outside tester. Case: summed-gas-inflates-fees.

**How it showed.** 123,521,870 gwei were booked as 259,830,578.

**Cause.** Nothing checked the receipts' gas.

**Fix.** It must fit their running sum and, before Gloas, the header. Otherwise the next node is asked.

**Cost.** None.

**Test.** `TestReceiptsMustAddUpToTheirBlocksGas`.
