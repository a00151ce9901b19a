# M1900: after an empty slot, a leader on a fork had a block signed on its own branch

**Status.** Fixed.

**Found by.** The simulation, in seed 5000000094, once its chain orphaned blocks on an old parent.

**How it showed.** One node of four was on a fork, and the slot before was empty. Its member led, all four signed its block, and the chain orphaned it. A node that lags by over 8 blocks does the same.

**Cause.** The fix of [M850](M850.md) let any parent pass that a member's node had not named, if a slot lay between. It could have been that slot's block.

**Fix.** Such a parent is hearsay too, so it takes the votes of f + 1 members that have it. A member does not leave that round at once, since those votes may come. It only withholds a Prepare, so no rule of signing has changed.

**Cost.** A round's timer for each such leader. And if the leader is right, but 2f + 1 nodes still lack the block before, the next leader's block skips that one. The members see the same in both cases. The first takes one faulty node, and the second takes more than f. It was saved only when the one current node's member led.

**On real processes,** with one node on a fork and most other slots empty, 19 of 20 blocks landed before the fix, and 20 after it.

**Test.** `TestALeaderWhoseNodeLagsIsPassedOver`, in the case "it lags far behind empty slots", and that seed in `make seeds`. Both failed without the fix.
