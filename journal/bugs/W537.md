# W537: once a migrated pool's founders were gone, nobody new could read its log

**Status.** Fixed.

Case: founders-gone-pool-folder, founders-gone-operator, founders-gone-new-operator

**Found by** an outside tester.

**How it showed.** A new pool folder said that the pool was not migrated, and had no validators. A restored operator never read the log again, and a new one could take no seat. All present operators ran, and had the old log.

**Cause.** A reader asked for the old log only those that its copy of that log named. With no copy, those are the founders.

**Fix.** [The epilogue](../decisions/epilogue.md) names the present operators. A reader that cannot fold the lane reads it for that record, and for the guardian's later admissions. An operator that cannot read on also asks its fellow members and its first forwarders, for expired records too. If all that fails, a command asks for `cluster.json`.

**Cost.** Gas for up to 16 operator records in a migration.

**Test.** `TestTheOldLogIsFoundOnceTheFoundersAreGone` and `TestAfterAMigrationANewFolderNeedsNoFounder`.
