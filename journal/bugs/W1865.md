# W1865: a fallback that was not upgraded hid a fork from the pool

**Status.** Open, and narrowed three times. Found by an outside tester. Case: old-fallback-hides-the-fork.

**How it showed.** The first node was upgraded, and 100 ms away. The fallback was near, and old. `pool create` and a job wrote deposits after Izar, and `pool stop` stopped a registered target.

**Cause.** A node shows its chain in three requests. The fallback won that race, so only its forks were read.

**The first fix.** A pool's command or job waited once for its first node, for up to three seconds.

**What that left.** With no first node, the old fallback's forks still count. And `pool resume` and `pool apply` finish an earlier order if no node names the forks. To demand a recent head wherever the forks decide would close both, since an old node is stuck after a fork. There was no time to try that.

**What the fix made worse.** A second outside tester showed that an old first node now always decides: old-first-node-hides-the-fork. Before, a nearer upgraded fallback could win the race, though a near old first node won it then too. We kept the fix, since a pool can choose its first node, and cannot choose the winner of a race.

**The second fix** has three rules, since each alone has a gap.

| Rule | Without it |
|---|---|
| A pool waits for all nodes, for up to three seconds, and a fork counts if any has named it | A recent head says nothing of a fork that is dated and has not come |
| Whatever the forks decide goes through `beacon.PresentChain`, which needs a block of this epoch or of the last three slots | The upgraded node is dead or slow, and the old one decides |
| An earlier order gets neither its key nor its deposit unless a node rules Izar out | `pool resume` takes "could not find out" for "no fork" |

If every node that answers is old, it still decides for three slots after the fork, or while other old nodes give it blocks. No answer of such a node tells it from one on a chain with no fork.

**The third fix.** Members sign no deposit once their own nodes are under Izar, whatever the pool's say: `TestMembersSignNoDepositUnderAForkThatThePoolsNodesLack`.

**What is left.** A pool whose answering nodes are all old does not know a fork's date, so it writes a deposit that comes too late: `TestNoDepositIsWrittenJustBeforeAForkThatThePoolsNodesLack`, marked. It also misses a registration that was sent after Heze, and so stops that target unless the folder has its file. The fix to try is to ask the members for their forks, and go by f + 1 of a committee.

**Cost.** Any node that hangs costs a command up to three seconds. A lying fallback can name a fork, and so have a command refuse. After four empty slots at an epoch's start, a deposit, a stop or an exit must be tried again.

**Test.** `TestANearFallbackHidesNoForkOfADistantNode`, `TestAnOldFallbackHidesNoForkOfADeadNode`, `TestAnOldFirstNodeHidesNoForkOfAFallback`, `TestAForkOutlastsTheNodeThatHasNamedIt` and `TestNoDepositIsWrittenUnlessANodeAtThePresentNamesTheForks`.
