# W1865: a fallback that was not upgraded hid a fork from the pool

**Status.** Narrowed: the case is fixed. Open while the first node is not upgraded, is down, or needs over three seconds. Found by an outside tester. Case: old-fallback-hides-the-fork.

**How it showed.** The first node was upgraded, and 100 ms away. The fallback was near, and old. `pool create` and a job wrote deposits after Izar, and `pool stop` stopped a registered target.

**Cause.** A node shows its chain in three requests. The fallback won that race, so only its forks were read.

**Fix.** A pool's command or job waits once for its first node, for up to three seconds.

**What is left.** With no first node, the old fallback's forks still count. And `pool resume` and `pool apply` finish an earlier order if no node names the forks. To demand a recent head wherever the forks decide would close both, since an old node is stuck after a fork. There was no time to try that.

**What the fix made worse.** A second outside tester showed that an old first node now always decides: old-first-node-hides-the-fork. Before, a nearer upgraded fallback could win the race, though a near old first node won it then too. We kept the fix, since a pool can choose its first node, and cannot choose the winner of a race.

**Cost.** A first node that hangs costs a command up to three seconds more.

**Test.** `TestANearFallbackHidesNoForkOfADistantNode`. Expected to fail: `TestAnOldFallbackHidesNoForkOfADeadNode` and `TestAnOldFirstNodeHidesNoForkOfAFallback`.
