# P535: after step 2 of the upgrade, v0.2.0's commands refused the pool's folder

**Status.** Fixed.

Case: old-commands-after-step-2

**Found by** an outside tester.

**How it showed.** The manual had the owner add `execution` to `pool.yaml` before any operator had upgraded. Then neither release could exit a validator.

**Cause.** v0.2.0 refuses a key of `pool.yaml` that it does not know, and cannot be changed.

**Fix.** Step 2 names the node in `SPLITKEY_EXECUTION`, which v0.2.0 passes over. The file changes in step 5.

**Cost.** None.

**Test.** `TestTheUpgradeLeavesThePoolsSettingsAloneUntilTheMigration`.
