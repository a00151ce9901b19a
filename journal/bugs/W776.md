# W776: a spreadsheet's error became a customer

**Status.** Fixed. Found by an outside tester. Case: error-cell-becomes-a-customer.

**How it showed.** `#N/A` was due 169,875,315 gwei.

**Cause.** Any text was a name.

**Fix.** An unmarked cell of that form is refused, in every column.

**Cost.** A name or graffiti such as `#ETH` needs an apostrophe.

**Test.** `TestASlipInAFileNeverMakesAnotherCustomer`.
