# W82: `pool broadcast` and `pool top-up` went by a node that was syncing

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** With a syncing first node and a healthy spare, the first said "took 0 exits" of an exit that landed. The second wrote a deposit for a validator that had exited. Breaks P26 and P61.

**Cause.** Neither asked for the sync status, and a node that has not been asked counts as healthy.

**Fix.** Both ask first. So does `pool exit`, before it chooses its validators (`Pool.OnChain`).
A tester then found two faults in this fix. A node that was known to be syncing still answered if the other was slow; now it is passed over. And `pool broadcast` sent nothing through a node with no sync status; now it asks only to rank the nodes.

**Cost.** One more request. With no node that shows itself in sync, `pool top-up` now fails, and says so.

**Tests.** `TestASyncingNodeDoesNotDenyAnExitThatTheSpareTook` (`cmd/splitkey`) and `TestATopUpDoesNotGoByANodeThatIsSyncing` (`internal/pool/coordinator`). For those two: `TestASyncingNodeDoesNotStandInForASlowOneOnValidatorsStates` and `TestSavedExitsGoThroughANodeThatHasNoSyncStatus`.

**Attacked**, with real processes: a syncing node first, second and alone, beside one that was slow or failing, and a node whose sync status is cached or refused. That found the two faults above, and neither showed after the mending.
