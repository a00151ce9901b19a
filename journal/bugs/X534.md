# X534: a migration made a revoked hot key the pool's again

**Status.** Fixed.

Case: migration-revives-revoked-hot-key

**Found by** an outside tester.

**How it showed.** On v0.2.0 the guardian replaced a stolen hot key from a second folder. The witnesses came back from older disks, and the pool migrated from its first folder. The thief's commands worked again, and the rightful key was refused.

**Cause.** The folder kept its key if the witnesses that answered took it. A revocation was only a notice at the operators, so those who knew of it could be gone.

**Fix.** Every migration makes a new hot key.

**Cost.** The owner must back up `pool.vault` again, and copy it to other folders. What an interrupted change of policy on v0.2.0 still owes is named, and must be ordered again.

**Test.** `TestAMigrationKeepsNoHotKeyThatMayHaveBeenRevoked`.
