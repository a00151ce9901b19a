# W7: With a stuck node an operator is "ready", and `doctor` says "in sync"

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** With a stuck node an operator is "ready", and `doctor` says "in sync". Nothing lands for eight epochs, and the pool says "16 of 16 can sign". A real Prysm with no peers does it. Breaks P55, P59 of [the promises](../evidence/promises.md).

**Cause.** `noBeaconNode` ignores the head's age, and `judgeNode` prints our own slot as the node's.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestMembersWhoseNodesAreStuckAreNotReady` (`internal/lab/virtual`).
