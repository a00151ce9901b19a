# W112: the pool took validators' states from a spare that was syncing

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** Beside a slow first node, a slashed validator showed as active, and the page said that all is well. Breaks P26 and P59 of [the promises](../evidence/promises.md).

**Cause.** [W82](W82.md) guarded one of the four requests that read a state.

**Fix.** All four go through `askOfState`: the keys' states, the accounts, the rewards and the justified epoch.
A tester got round that with a spare that was stuck, and said that it was in sync. A node whose head is over an epoch old now stands in for no other either.

**Cost.** With a failing first node and a syncing spare, those are not known.

**Tests.** `TestASyncingNodeDoesNotStandInForASlowOneOnAnyState` and `TestAStuckSpareDoesNotStandInForASlowNode` (`internal/eth/beacon`), which fail without the fixes.

**Attacked** afterwards, with real processes. A syncing spare no longer hid a slashing. But a spare that was stuck, and said that it was in sync, did so in 2 runs of 2. At `7febbd1c` that run shows the slashing.
