# W822: `devnet chain` hides a missed block

**Status.** Open. Found by an outside tester.

**How it showed.** After an outage the pool's page said "298 of 298 blocks", where the report had 389 of 482.

**Cause.** The simulated chain has a block in each slot, and names our validator as its proposer only once ours has landed. So a miss looks like a reorganisation, and one root can have two proposers.

**Fix.** Not tried. The pool owes every slot of that chain, so with `own_blocks` it would stand still during an outage, and take no record. A smaller share would change the workload of each script and walk-through. The pages show these blocks as unjudged ([W821](W821.md)), and the report has them as missed ([W787](W787.md)).

**Cost.** None.

**Test.** `TestTheOpenChainShowsAMissedBlockAsMissed`, which is marked.
