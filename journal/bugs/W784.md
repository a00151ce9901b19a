# W784: of two equal withheld bids, the earlier got the credit

**Status.** Fixed. Found by a developer. Case: K6.

**How it showed.** In a test with flat bids, the recipient's sum was right, and the slot wrong.

**Cause.** A builder's withdrawal names no slot.

**Fix.** The withdrawals show how many of the equal bids were paid, and those are the heaviest. A draft keeps the weights, from the pending payments at the end of the next epoch. If no node serves those, or two differ, none of the bids counts, and the report names each with its amount.

**Cost.** From Gloas on, one more request for an epoch with two of the pool's blocks. No real node was there to try the endpoint on.

**Test.** `TestOfEqualWithheldBidsThePaidOneGetsTheCredit`, `TestEqualWithheldBidsAreNamedIfNoNodeTellsWhichWasPaid`.
