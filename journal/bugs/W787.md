# W787: a slot with a stranger's block is booked as a missed block

**Status.** Open. Found by an outside tester. Case: strangers-block-is-booked-as-missed.

**How it showed.** A node that named our validator for six strangers' slots put six misses into the books.

**Cause.** `readProposals` believes the list of duties over the slot's header.

**Fix.** Not made yet. The reader must refuse that contradiction. But without `own_blocks` the simulated chain fills each missed slot with a stranger's block, so it must first learn to leave them empty.

**Test.** `TestASlotWithAStrangersBlockIsNoMissedBlock`.
