# S509: an execution node that answered from an old state was believed

**Status.** Fixed.

Case: shared-node-stale-state, stale-node-is-believed-for-good

**Found by** an outside tester.

**How it showed.** A proxy gave true blocks, and answered `eth_call` as of an old block. Three restored members passed the start check, and 6 of 6 moved keys were slashed. A member that had read such a node later refused the true records for good.

**The cause.** Nothing tied a contract's answer to the block that was asked for.

**The fix.** After each such call, the node runs nine bytes of code at the same block, which return that block's number. A lower number fails the reading. A search of the events was not chosen, since strict nodes search one block at a time. The check misses a liar. [S1340](S1340.md) has since replaced it, because it missed a balancer too. [S962](S962.md) has the node that refuses a call with no recipient.

**The cost.** One more small request for each reading of a lane or of claims.

**Tests.** `TestAnAnswerFromAnOldStateIsRefused`, the model's control `believesOldState`, and the mutant `old-state-is-believed`.
