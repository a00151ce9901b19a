# W787: a slot with a stranger's block was booked as a missed block

**Status.** Fixed. Found by an outside tester. Case: strangers-block-is-booked-as-missed.

**How it showed.** A node that named our validator for six strangers' slots put six misses into the books.

**Cause.** `readProposals` believed the list of duties over the slot's header.

**Fix.** Where the two differ, the block's reward must confirm the header, and the slot is no miss. The exception is a state whose `proposer_lookahead` names our validator too. Only the simulated chain without `own_blocks` answers so, since it fills each missed slot ([W822](W822.md)).

**Cost.** Two more requests for such a slot.

**Test.** `TestASlotWithAStrangersBlockIsNoMissedBlock`.
