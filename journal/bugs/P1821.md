# P1821: a node with no lookahead could dispute who owed an empty slot

**Status.** Fixed. A developer's lead.

**How it showed.** One node of two gave a missed block to a stranger, and served no `proposer_lookahead`. The epoch was a gap.

**Cause.** A state could only speak against its own node.

**Fix.** If two drafts differ only in their missed blocks, the one that its node's state bears out counts. It does not count for more: that would let a node's wrong reward win because it serves one more endpoint.

**Cost.** A field in the drafts.

**Test.** `TestOneNodesStateShowsWhoOwedAnEmptySlot`.
