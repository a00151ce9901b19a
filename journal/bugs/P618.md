# P618: one lost connection to the store kept `pool serve` from its fallback node

**Status.** Fixed.

Case: store-blip-disables-fallback

**Found by.** An outside tester.

**How it showed.** After the cut, the service stayed with a dead execution node until a restart.

**Cause.** The snapshot counted as failed for good, and a command with a failed store tries no other node.

**Fix.** A failure of its source no longer fails a snapshot, and the next copy clears it.

**Cost.** None.

**Test.** `TestASnapshotGetsOverALostConnection`, in `e2e`, on PostgreSQL.
