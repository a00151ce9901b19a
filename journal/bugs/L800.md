# L800: a consolidation moved sound stake into a key that cannot sign

**Status.** Fixed. Found by an outside tester. Case: consolidates-into-a-spent-key, consolidate-into-halted-key.

**How it showed.** `pool request consolidate` wrote the transaction for a target that was halted, or whose leanXMSS key had run out.

**Cause.** It held the target only against the chain.

**Fix.** It asks [the key's standing](../decisions/key-standing.md), as a top-up does. It also refuses a target that is due for renewal, if the source outlasts it.

**Cost.** A consolidation needs a threshold of the target's members to answer.

**Test.** `TestStakeMovesOnlyTowardsAKeyThatCanSign` and `TestARenewalWithItsKeysSwappedIsRefused`.
