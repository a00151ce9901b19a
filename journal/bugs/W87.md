# W87: an operator signed on the word of a node that said it was syncing

**Status.** Fixed. **Found by** a tester of the core, with real processes, and by one of the clients and connectors.

**How it showed.** The node also announced each slot's block. Every vote landed, while the status said CANNOT SIGN. Nothing was slashable. Breaks P21 and P55.

**Cause.** Any head event counted as proof that the node was in sync.

**Fix.** After a node has said that it is syncing or optimistic, a fresh head counts only once its sync status agrees.

**Cost.** One request before the first head after a sync. A node that says it is syncing while it has the head, as Grandine does with `--back-sync`, now gives no duties, as the documents always said.

**Tests.** `TestAFreshBlockDoesNotOverruleANodesWordThatItIsSyncing` (`internal/eth/beacon`).

**Attacked**, with real processes, twice. Signing stopped within two slots of a node's saying that it was syncing or optimistic, and came back at once. But with the fix as first made, a node that gave a `sync_distance` of 40 beside current heads had every vote signed, and one that gave 2 had one slot in ten.
So a block now counts as old only if it is old by our clock too: `TestAFreshBlockIsNoOldOneHoweverFarANodeSaysItIsBehind`.
