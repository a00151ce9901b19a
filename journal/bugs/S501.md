# S501: a true vouch had a halted key sign

**Status.** Fixed.

Case: true-vouch-revives-halted-key

**Found by** an outside tester.

**How it showed.** Members missed the migration, came back on their own disks with no execution node, and vouched. 4 of 4 halted keys were slashed.

**The cause.** The vouch waited only for the halts in the copy on the disk. A copy with no opening counted as a pool with no migration.

**The fix.** For a generation of the old log, the recovery takes a vouch only if the lane is known to be open, or its last reading has succeeded.

**The cost.** In an unmigrated pool, a vouch needs an execution node.

**Tests.** `TestNoVouchCountsWhileTheMigrationMayBeUnseen`, `TestBeforeTheMigrationAVouchCountsOnlyWhileTheLaneIsRead`, the control `vouchUnread`, and the mutant `vouch-before-the-halts-are-read`.
