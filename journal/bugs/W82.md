# W82: `pool broadcast` and `pool top-up` went by a node that was syncing

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** With a syncing first node and a healthy spare, the first said "took 0 exits" of an exit that landed. The second wrote a deposit for a validator that had exited. Breaks P26 and P61.

**Cause.** Neither asked for the sync status, and a node that has not been asked counts as healthy.

**Fix.** Both ask first. So does `pool exit`, before it chooses its validators (`Pool.OnChain`).

**Cost.** One more request. With no node in sync, these commands now fail, and say so.

**Tests.** `TestASyncingNodeDoesNotDenyAnExitThatTheSpareTook` (`cmd/splitkey`) and `TestATopUpDoesNotGoByANodeThatIsSyncing` (`internal/pool/coordinator`).
