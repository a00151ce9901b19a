# S1303: a true vouch overrode an ended lease, so two committees signed

**Status.** Fixed. [S1581](S1581.md) has since removed the exception for a chain that stands still.

Case: vouch-beside-a-stuck-node

**Found by** the [drawn upgrades](../evidence/drawn-upgrades.md), in seed 21897. An outside tester had noted the stuck node as a lead.

**How it showed.** Restored witnesses migrated a pool past a move. Its holders saw the opening, could not fold it, and rightly stopped. Their owners then vouched for their current disks, and they voted beside the former members.
On real processes, members beside an execution node that was stuck before the opening vouched, and 2 of 2 halted keys voted.

**Cause.** The fix of [S501](S501.md) asked only that the last reading had succeeded, however old its head was and whatever it could not explain. The vouch then stood for a fresh reading, so that a chain which has stopped can go on.

**Fix.** A vouch stands for a lease only while the beacon node has no block of a later epoch than the reading. Otherwise the command is refused. The guard looks again at each plan, since a beacon node can catch up. The model's control is `vouchRenews`.

**Cost.** In an unmigrated pool, a vouch needs an execution node that is in sync, or the witnesses' lease.

**Tests.** `TestAVouchOutlastsALeaseOnlyWhileTheChainStandsStill`, `TestNoVouchOutlastsAnOpeningThatTheHoldersCannotFold`, and the mutant `lease-by-a-vouch`.
