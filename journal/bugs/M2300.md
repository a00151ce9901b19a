# M2300: over f lagging nodes lose the attestations of an epoch's second slot, and of some more

**Status.** Open, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure). No rule can cure it while a member attests only to its own node's target.

**How it shows.** Two of four nodes import each block 30 s late, or one does beside a dead member. With epochs of 8 slots, 128 of 160 attestations landed: all but those of each epoch's second and third slots. On Ethereum that is 30 of 32.
A plain client on a lagging node attests in those slots, to a wrong target, and earns only the source's reward.

**Cause.** Until a node has the epoch's first block, it names its own head as the target. The other nodes name that block. Neither side is a quorum. The first slot lands, since there the target is the head, and a member may follow f + 1 others.

**Why there is no cure.** A signature needs 2f + 1 members, and no target is named by so many nodes. So some member would have to sign a target that its node does not name.

| Who gives way | What that breaks |
|---|---|
| the laggards follow f + 1 votes | A node that *rejects* the epoch's first block shows just the same: empty slots. Its member would help to justify the chain that its client rejects, all through the epoch. `TestAfterTheFirstSlotANodeWithNoBlockOfTheEpochRefusesOtherTargets` holds that |
| the others sign the laggards' target | That justifies no bad chain, and earns the source's reward. But a laggard and a liar could then cost a committee the target's reward, and members would sign what their nodes have left behind. `TestOnlyInTheFirstSlotMayAVoteNameTheBlockBefore` holds that. Not built |

The only other way is to give the node the block, which helps where its gossip is late and not where its import is.

**Mended in part.** A node that gets a block of the epoch while a vote is open is asked again. It used to be asked again only for the slot's own block. With a lag of 15 s, that saves the one slot that was lost (`TestAVoteLandsOnceLaggingNodesHaveTheEpochsFirstBlock`).

**Test.** Expected to fail: `TestEveryVoteLandsBesideTwoLaggingNodes`.

**Second reading,** by a model that wrote none of the above. The argument holds, given the deadline. With two nodes of four on each target, no three members may sign either, whatever they send each other.
It leaves out a late vote. A laggard names the right target once it has the block, and the chain pays for a source up to five slots later, and for a target until the next epoch ends. But the slot's aggregators have gone by then, and we promise to sign nothing late.
The first block is imported 30 s after it comes, which is past the 6 s of the third slot. So two slots of each epoch are lost, and 128 of 160 is the best that those cases allow. A run on real processes lost just those slots, in both cases.
A fallback does not help, as the manual had said: a first node that is under four slots behind counts as healthy, and any other keeps the last word on the target unless both run the same builds.
