# W812: the pool blamed healthy members for a long outage

**Status.** Fixed. Found by an outside tester. Case: status-blames-a-signing-member.

**How it showed.** With two of five operators dead for two epochs, the status, the page and the metrics showed that nothing could sign, and blamed the other three.

**Cause.** An operator sent the peers of all its failing committees as one set. Two such committees can cover a third that works.

**Fix.** It names each committee, and leaves out those that lack the links to sign.

**Cost.** An optional field in the condition. Beyond 256 failing committees, and from v0.3.0, the pool still has only the set.

**Test.** `TestALongOutageIsBlamedOnTheDeadAlone` and `TestTwoFailingCommitteesDoNotAddUpToAThird`.
