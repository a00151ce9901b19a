# W115: `pool top-up` went by a node that was stuck

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A node with no peers said that it was in sync, with a head that was seven epochs old. The command wrote a deposit of 100 ETH for a validator that had exited since. Breaks P61 of [the promises](../evidence/promises.md).

**Cause.** [W82](W82.md) looked at the node's sync status, and not at its head.

**Fix.** The command refuses a head that is over an epoch old, as `pool status` does. An exit does not, since an old state can only make it ask for too many.

**Cost.** No top-up while the chain has had no block for an epoch.

**Tests.** `TestATopUpDoesNotGoByANodeThatIsStuck` (`internal/pool/coordinator`).

**Attacked** afterwards, with real processes. A stuck node was refused, and beside a slow first node a stuck spare got no deposit written for an exited validator. It then blocked a healthy validator's top-up too, which works at `7febbd1c`.
