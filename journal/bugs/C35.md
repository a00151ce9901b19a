# C35: a hot key could fill an operator's memory with the sessions of one open move

**Status.** Fixed. By reading, c99aaf23 had this too.

**How it showed.** [An attack](../evidence/cannots.md) on "another pool cannot stop the first pool's validators". One open move allows any number of sessions, and those take only one seat. 1,000 sessions of a committee of four took 4.5 MB.
Each of a key's 16 connections could hold 8,192. By arithmetic that is 590 MB, and more in a larger committee or with each new hot key.

**Cause.** The bound was for one connection.

**Fix.** All of a pool's connections together hold 8,192 sessions. One more ends the other connection that has the most, so a thief's idle connections keep no new hot key out.
The sessions of an ended connection count until its last request is over, and with those the bound is twice as high.

**Cost.** A batch has at most 2,048 validators at one operator. So if over four commands race with full batches, one loses that operator, and must be run again.

**Tests.** `TestAHotKeysConnectionsTogetherHoldBoundedSessions`, which failed first.

**Attacked** by another, by reading. A command opens new connections for each batch, so its sessions do not add up. A connection that ends is counted off once. No way round was found. The test fails without the fix.
