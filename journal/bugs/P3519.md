# P3519: after a pool's upgrade, its running service failed each job

**Status.** Fixed.

**Found by** an outside tester (a model). Case: old-service-accepts-jobs-and-fails-them.

**How it showed.** A `pool serve` of v0.3.1 accepted jobs, and failed them with the advice to make a new pool.

**Cause.** The new program marks the folder, and the upgrade's steps named no restart. The old program cannot be changed.

**Fix.** The step says to restart the service.

**Cost.** None.

**Tests.** None: only the changelog changed.
