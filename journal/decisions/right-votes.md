# Counting right votes

**2027-01-05 · commit 130e57d · holds**

**Result:** An operator holds its votes and its validators' proposals against the chain, for one request a block. A missed proposal raises an alert.

**The problem.** With one member's node ahead of the others', a committee earned 0.82 to 0.85 of a plain client's reward, and its status said "0 missed". It counted only its own part.
Three missed proposals of three raised no alert, since the only rule wanted 1% of all duties.

| Option | |
|---|---|
| The rewards API | It needs old states, answers only two epochs later, and is heavy for the node. Not built |
| Head events alone | They name no parent, so an orphaned block looks like any other. Not built |
| Ask for the block of each slot | A 404 may be an empty slot, a node that trails, or a proxy that refuses. Not built |
| **Walk from the head back through the parents, and keep the headers** | Chosen. Each step proves the one before, and each block is asked for once |

- A slot is judged once the head is two slots past it. The next block may orphan the slot's block, and the one after decides between the two.
- The walk runs every four slots, after the slot's aggregates, and only if something waits. It asks one node, and never for attestation data.
- The votes come from the signer's results, so the engine knows nothing of this.
- There are two alerts. `SplitkeyProposalMissed` pages when the chain has no block. `SplitkeyProposalMissedHere` is a ticket for our own part, since the others may have done without us.

**Checked.** In virtual time, two late blocks gave two wrong heads and one wrong target, and a partition gave three missed proposals of three.
On Prysm 7.1.6, an operator had judged 25 votes and 15 proposals by slot 17, all right and included. `promtool test rules` found no alert for a missed proposal before, and finds both now.

**Not shown.** The counts rest on our own node's chain, and say nothing of whether a block included a vote. The cost in CPU was not measured apart from the rest.
