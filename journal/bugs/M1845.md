# M1845: a backup lacked the definition of a stopped pool

**Status.** Fixed. Found by an outside tester. Case: restore-loses-a-stopped-pool.

**How it showed.** After `serve --stop`, a backup and a restore, the operator passed no start check, and beside a dead member none of its validators attested.

**Cause.** The backup took `pools/*.json`, and not `*.json.stopped`. It also replaced a backup that had a definition by one that lacked it, if the file was gone.

**Fix.** A backup has the definition of each share's pool, served or stopped. It takes a lost one from the file that it replaces, and warns.

**Cost.** v0.3.0 cannot restore a backup with a stopped pool.

**Test.** `TestABackupHasTheDefinitionOfEachSharesPool`.
