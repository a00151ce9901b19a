# W822: `devnet chain` hides a missed block

**Status.** Open. Found by an outside tester.

**How it showed.** After an outage the pool's page said "298 of 298 blocks", where the report had 389 of 482.

**Cause.** The simulated chain has a block in each slot, and names our validator as its proposer only once ours has landed. So a miss looks like a reorganisation, and one root can have two proposers.

**Fix.** Not tried: with `own_blocks` the chain would stand still during an outage, which each script and walk-through would have to allow for. The pages now show these blocks as unjudged ([W821](W821.md)).

**Cost.** None.

**Test.** `TestTheOpenChainShowsAMissedBlockAsMissed`, which is marked.
