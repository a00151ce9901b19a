# W96: a relay that hung made its node count as down

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** While registrations got no answer, operators were not ready in a fifth of the polls, and the pool's page said `stopped`. Every vote landed. Breaks P55 and P59.

**Cause.** Any request that ran out of time counted against the node. A registration waits for the node's relays.

**Fix.** Its timeout no longer counts against the node. The registration itself is still reported as missed.

**Cost.** None: a node that hangs altogether fails its other requests.

**Tests.** `TestASilentRelayDoesNotMakeItsNodeUnusable` (`internal/eth/beacon`).

**Attacked**, by running the first case again (`6ed68d93`): 190 of 190 polls were ready and `safe`, and 45 of 45 votes were signed. A node that hangs altogether was only read.
