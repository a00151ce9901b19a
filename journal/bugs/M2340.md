# M2340: a quorum of lagging nodes loses a block that one member could build

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** The simulation's [grey range](../evidence/grey-benchmark.md#the-simulation), seed 14,000,000,173.

**How it shows.** Three nodes of four lag by slots, or two do and a third member lies. A lagging node counts as healthy, so the block is eligible. It is orphaned, or with the liar never signed.

**Cause.** The laggards' nodes call an old block the head, and 2f + 1 votes prepare a block on it. The member that knows better [bars](M850.md) that block, but the others need no vote of its. In the seed, the liar let the laggards prepare the block and then sent each another Commit. Every later round had to propose that block again, and none was decided.

**Why it stays.** A laggard could refuse its own node's block on one member's word that a newer head exists. But one liar can say that too, and no laggard can check it. To be believed, the word must come with the block, which the laggard's node must then import.

**Cost.** Those blocks. Plain clients on the same four machines lose three quarters of them, or half.

**Test.** Expected to fail: `TestNoBlockIsOrphanedWhileOneNodeOfFourHasTheHead`. The simulation excused the orphan already. `liarsCanLockOldParent` now excuses the unsigned block, only where liars and laggards make a quorum. Remove it with the fix.
