# W784: of two equal withheld bids, the earlier gets the credit

**Status.** Open. Found by a developer. Case: K6.

**How it showed.** In a test with flat bids, the recipient's sum was right, and the slot wrong.

**Cause.** A builder's withdrawal names no slot.

**Fix.** Not tried. The state's pending payments at the end of the next epoch have each bid's weight, and could be drafted.

**Test.** `TestOfEqualWithheldBidsThePaidOneGetsTheCredit`.
