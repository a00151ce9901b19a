# M42: A leader whose blocks fail only in execution is never passed over

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It was a lead at `c99aaf23`.

**How it showed.** One member's blocks had a false state root, and every node refused them once they were signed. The committee lost each block that this member led. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** The Beacon API cannot have an unsigned block executed, so the first such block is lost whatever the members do. But nothing tells the engine of a node's refusal, so the leader keeps its turns.

**Lead.** Note the block's first proposer in `badBlockIn` when our node refuses it. No fix was tried. A real node may answer 202 for such a block, or refuse a sound one that it has already, so the sign must first be seen on real nodes.

**Tests.** Marked as expected to fail: `TestALeaderWhoseBlockWasRefusedIsPassedOver` (`internal/lab/virtual`).
