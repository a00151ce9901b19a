# W7: With a stuck node an operator is "ready", and `doctor` says "in sync"

**Status.** Fixed.

**How it showed.** With a stuck node an operator is "ready", and `doctor` says "in sync". Nothing lands for eight epochs, and the pool says "16 of 16 can sign". A real Prysm with no peers does it. Breaks P55, P59 of [the promises](../evidence/promises.md).

**Cause.** `noBeaconNode` ignores the head's age, and `judgeNode` prints our own slot as the node's.

**Fix.** A node is stuck once its head is over an epoch old, and over eight slots. If every usable node is, the operator has the problem `no_beacon_node` and tells its pools, and `doctor` fails.
A stuck node beside a sound one is a warning. `doctor` prints the node's own head. Only the views change: the operator signs as before.

**Cost.** It shows after an epoch, not sooner. If the whole chain has no block for so long, operators say that they cannot sign, though they go on. A node that follows a wrong branch with new blocks is not seen by this.

**Tests.** `TestMembersWhoseNodesAreStuckAreNotReady` (`internal/lab/virtual`), and three rows of `TestEachConcernShowsAloneAndEverywhere` (`internal/node/monitor`).
