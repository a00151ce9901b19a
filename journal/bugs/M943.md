# M943: a stuck first node costs all attestations beside a healthy fallback

**Status.** Fixed where both nodes run the same software, and open otherwise.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** With two such members of four, no attestation lands.

**Cause.** The first node decides the source and the target, since a node that rejects a bad chain looks just like a stuck one.

**Fix.** A fallback overrules it if both name the same builds of both clients in `/eth/v2/node/version`, since it would reject the same blocks. That was run only on the simulated chain.

**Tried for the rest.** With the fallback always overruling, the marked test passes, and `TestASpareOnABadChainDoesNotOutvoteANodeThatRejectsIt` lands every vote for the rejected chain's target from the fourth slot on.
In both, two first nodes are in sync at an old head, and the fallbacks and the two other members follow a chain that descends from it. So no rule that reads those answers passes both.
A vote that helps to justify a bad chain can cost much of the stake, and this bug costs rewards until a person acts on its warning.

Tried too: the fallback overrules only once the first node's head is over an epoch old. The marked test passes. But a node that rejects a bad chain can go as long without a block, and the test of the bad chain fails again.

**Cost.** Two requests in each slot while the nodes differ.

**Test.** `TestOnlyAFallbackWithTheSameSoftwareOverrulesAStuckFirstNode`. Expected to fail: `TestAHealthyFallbackMakesUpForAStuckFirstNode`.

**Second reading,** by a model that wrote none of the above. The argument holds for a node that is stuck and says nothing of it. A node that hangs on a bad block and one that hangs on a good one answer alike, whatever they are asked or sent.
The fallback's finality is no way out: a vote on a bad chain that finalises is just what traps the stake. Nor are the fellows, who follow that chain in both runs.
It covers only rules that read answers, and two narrower cures lie outside it. A node that only lacks peers could be handed the fallback's blocks, which it validates. That needs each block's blobs too, which few nodes have.
Or a node that reports no peers could count as down. But one that rejects a bad chain bans peers, and may report the same. Neither was built.
