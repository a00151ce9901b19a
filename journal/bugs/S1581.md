# S1581: a vouch stood for a lease beside two stuck nodes

**Status.** Fixed.

Case: vouch-beside-two-stuck-nodes

**Found by** an outside tester.

**How it showed.** The holders' beacon and execution nodes got no more blocks, and a migration left their move out. After a true vouch they signed again, and their votes surrounded those of the former members.

**Cause.** The fix of [S1303](S1303.md) took the beacon node's word that the chain stood still. Its model assumed that this node has each block.

**Fix.** No vouch stands for a lease, and that code is deleted. In the model, the beacon node now lags freely, and the old rule is the control `vouchRenews`.

**Cost.** An unmigrated pool signs nothing while the chain has no block in this epoch or the last. If it has all of a private chain's proposers, no vouch starts that chain again.

**Tests.** `TestNoVouchStandsForALease`, `TestAVouchEndsWithTheLease`, and the mutant `lease-by-a-vouch`.
