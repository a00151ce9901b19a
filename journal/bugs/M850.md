# M850: a lagging leader had blocks signed on an old parent

**Status.** Fixed. Found by an outside tester. Case: block-on-stale-parent.

**How it showed.** One node of four imported each block 2.5 slots late. 5 of 24 blocks skipped two others, so a real chain would have orphaned them.

**Cause.** No member compared a proposal's parent with anything.

**Fix.** In the first f + 1 rounds, a block is hearsay if its parent is older than our node's head, or on another branch, and is not our own block's parent. Once our own block is built, we leave such a round at once. The block is never invalid, so every member still signs what is decided. `engine/parents.go` has the rule.

A member knows its node's last 8 heads. An older parent passes if the slot before the proposal was empty, since it could as well be that slot's block.

The simulated chain hid this. Under `own_blocks` a block is the head once it lands, and outside checkers hold the devnet to that. So orphaning takes the new key `orphan_old_parents`, and every report counts `old_parents`.

**Cost.** A round change for each lagging leader.

**Test.** `TestALeaderWhoseNodeLagsIsPassedOver`, `TestNoBlockIsOrphanedForOneMembersLag`, `TestABlockOnAnOldParentIsOrphanedAndCountsAsLost`.
