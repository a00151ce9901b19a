# L772: a balance was booked as a sync reward

**Status.** Fixed. Found by an outside tester. Case: sync-reward-is-a-balance.

**How it showed.** A faulty node put 384 ETH into the books for good.

**Cause.** No reward had a bound.

**Fix.** Each node's rewards are held to the specification's bounds, to the block's bits and to their own parts. A failure goes to the next node.

**Cost.** None.

**Test.** `TestIncomeThatNoChainCanPayIsReadFromTheNextNode`.
