# W7: With a stuck node an operator is "ready", and `doctor` says "in sync"

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With a stuck node an operator is "ready", and `doctor` says "in sync". Nothing lands for eight epochs, and the pool says "16 of 16 can sign". A real Prysm with no peers does it. Breaks P55, P59 of [the promises](../evidence/promises.md).

**Cause.** `noBeaconNode` ignores the head's age, and `judgeNode` prints our own slot as the node's.

**Fix.** A node is stuck once its head is over an epoch old, and over eight slots. If every usable node is, the operator has the problem `no_beacon_node` and tells its pools, and `doctor` fails.
A stuck spare beside a sound node is a warning. `doctor` prints the node's own head. Only the views change: the operator signs as before.

**Cost.** It shows after an epoch, not sooner. If the whole chain has no block for so long, operators say that they cannot sign, though they go on. A node that follows a wrong branch with new blocks is not seen by this.

**Tests.** `TestMembersWhoseNodesAreStuckAreNotReady` (`internal/lab/virtual`), and three rows of `TestEachConcernShowsAloneAndEverywhere` (`internal/node/monitor`).

**Attacked.** Three statuses were still false. Two are mended, and their tests failed first.

- A stuck first node beside a sound spare was only a warning, though a member keeps to that node's target. Nothing landed, and the pool said "16 of 16 validators can sign". Once that node names other checkpoints and its head is over an epoch old, the operator has `no_beacon_node`: `TestMembersWhoseFirstNodesAreStuckAreNotReady`. So has one whose first node rightly rejects a bad chain, and the fix that it prints says to look first.
- Since the fix, `doctor` called a sound node stuck if our own clock was over an epoch fast. It now goes by the node's clock: `TestAFastClockMakesNoNodeStuck`.
- A node on another branch still passed. That was [W33](W33.md).

One run of 160 slots, with epochs of 4 slots and 40% of the blocks missing, raised no alarm at any of four operators. The mender and the standing rule read none of this.

**Attacked again.** By reading only, and nothing found in those two fixes. Only the node that the operator keeps to can dissent, so a stuck spare raises no problem. `doctor` misses a stuck node whose clock is as far behind as its head, but then judges that clock.
