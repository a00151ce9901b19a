# W966: a healthy beacon node is blamed for a contribution that dead peers have cost

**Status.** Open.

**Found by.** The author of the fix for [W820](W820.md), as what that fix leaves.

**How it shows.** With three of four members dead, a miss counts as `beacon_node`.

**Cause.** The node has no votes to put into the contribution, and that counts as the node's failure.

**Fix.** Giving it the reason of the slot's other misses changed nothing.

**Test.** `TestAnOperatorWhosePeersAreDeadBlamesNoBeaconNode`, which is expected to fail.
