# M2340: a quorum of lagging nodes loses a block that one member could build

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** The simulation's [grey range](../evidence/grey-benchmark.md#the-simulation), seed 14,000,000,173.

**How it shows.** Three nodes of four lag by slots, or two do and a third member lies. A lagging node counts as healthy, so the block is eligible. It is orphaned, or with the liar never signed.

**Cause.** The laggards' nodes call an old block the head, and 2f + 1 votes prepare a block on it. The member that knows better [bars](M850.md) that block, but the others need no vote of its. In the seed, the liar let the laggards prepare the block and then sent each another Commit. Every later round had to propose that block again, and none was decided.

**Why it stays.** A laggard could refuse its own node's block on one member's word that a newer head exists. But one liar can say that too, and no laggard can check it. To be believed, the word must come with the block, which the laggard's node must then import.

**Can a program cure it?** Not by the newer block alone, without losing a block that is promised. Let the word come with its proof: the newer block, signed by its slot's proposer. In run 1 three nodes lag, and are slow to import it. In run 2 the three are healthy, the fourth member lies, and that proposer has signed a block whose data it keeps back, which no node will ever import. Up to the deadline the three see the same in both. If they build on that block, they land it in run 1, and lose it in run 2 beside only one liar. They could not check its bid either.
Run 2 needs the help of the slot before's proposer, and may well be the rarer. We keep the promise. Where only a node's gossip is late, [a handed block](../decisions/late-nodes.md) cures the lag.
A second reader found that the two runs differ once the proof is the chain's votes. The leader's own block carries its parent's sync aggregate and attestations. A block whose data is kept back gets neither, and a laggard can check them with keys from its own node. So a light client's check would cure it, while most of such a committee is honest. It was not built.

**Cost.** Those blocks. Plain clients on the same four machines lose three quarters of them, or half.

**Test.** Expected to fail: `TestNoBlockIsOrphanedWhileOneNodeOfFourHasTheHead`. The simulation excused the orphan already. `liarsCanLockOldParent` now excuses the unsigned block, only where liars and laggards make a quorum. Remove it with the fix.
