# M536: a migrated pool stopped for good once all of its operators were restored

**Status.** Fixed.

Case: all-restored-after-migration

**Found by** an outside tester.

**How it showed.** All four operators were restored from fresh backups. Nothing attested, and no exit was signed, although the pool's folder had the whole old log.

**Cause.** The lane cannot be folded without the old log, which was neither on the chain nor in a backup. Operators took it only from each other.

**Fix.** A backup has the old log and its dropped entries. For earlier backups, `pool resume` offers the log to each operator that lacks it. The witnesses' votes and the opening verify it, so the offer takes no key.

**Cost.** A backup grows by the old log, and v0.3.0 cannot restore it. In a migrated pool, `pool resume` calls each operator once more.

**Test.** `TestAfterAMigrationAllOperatorsCanBeRestored` and `TestAfterAMigrationThePoolBringsALostOldLogBack`.
