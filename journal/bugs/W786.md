# W786: ether that is sent inside a transaction is not counted

**Status.** Open. Found by a developer. Case: K9.

**How it showed.** A builder that pays through its contract counts as having paid nothing. Since [L771](L771.md), the report names such a block.

**Cause.** Receipts do not show inner transfers.

**Fix.** Not tried. It takes a trace, which few nodes serve, or the recipient's balances within the 128 blocks for which geth keeps them.

**Test.** `TestEtherThatABuildersContractSendsIsBooked`.
