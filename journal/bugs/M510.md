# M510: a hung first beacon node held up the start check

**Status.** Fixed.

Case: hung-first-node-blocks-start-check

**Found by** an outside tester.

**How it showed.** On a private network, a restarted member beside a dead one landed 0 of 60 attestations.

**The cause.** The chain id was asked of one node after another, under one deadline. Without it no log is read.

**The fix.** That request is hedged like the others.

**The cost.** A fallback's chain id counts once the first node has been silent for a second.

**Tests.** `TestAFallbackGivesTheChainIDWhileTheFirstNodeHangs`.
