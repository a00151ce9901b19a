# W786: ether that a contract sent inside a transaction was not counted

**Status.** Fixed. Found by a developer. Cases: K9, builders-own-fees-are-booked.

**How it showed.** A builder that paid through its contract counted as having paid nothing.

**Cause.** Receipts do not show inner transfers.

**Fix.** The fee recipient's balances before and after the block show what came inside transactions, and a draft keeps them. That counts only if the builder has named the very amount, since a stranger's deposit arrives in the same way. Any other such ether is named with its block, and is not paid out. With neither a draft nor the states, a block that shows no payment is a gap. A trace was not used: few nodes serve one, and it cannot tell a searcher's tip from a deposit either.

**Cost.** Up to four balances for each of the pool's blocks, and an optional field in a sheet. Booking a block with no visible payment over 128 blocks late takes an archive execution node.

**Test.** `TestEtherThatABuildersContractSendsIsBooked`, `TestEtherFromInsideATransactionCountsOnlyIfTheBuilderNamedIt`, `TestAContractsPaymentIsDraftedBeforeItsStateIsDropped`.
