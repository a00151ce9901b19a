# P851: an operator signed on in the slot in which its node fell out of sync

**Status.** Fixed. Found by an outside tester. Case: signs-while-optimistic.

**How it showed.** All nodes turned optimistic or syncing 200 ms into a slot. The committee submitted that slot's votes and sums all the same.

**Cause.** One answer at the slot's start held for the whole slot, and the request to the signer did not look at it.

**Fix.** Each request to the signer needs a node's word that is at most an eighth of a slot old. The slot's block counts as such a word. An optimistic block ends it at once. A node does not announce that it has begun to sync, so that eighth remains.

**Cost.** A further request for the sync status before a vote with no block, and before the sums. A member whose nodes all hang in mid-slot signs no more in that slot.

**Test.** `TestNothingIsSignedInTheSlotInWhichTheNodeBeginsToSync`, `TestNothingIsSignedOnceTheNodeHasAnnouncedAnOptimisticBlock`.
