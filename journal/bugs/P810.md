# P810: a registered target with sources could not be renewed

**Status.** Fixed. Found by an outside tester. Case: registered-target-cannot-be-renewed.

**How it showed.** `pool request consolidate` refused because of the sources, and nothing could point them elsewhere.

**Cause.** No command moved the sources of a target that still had a key.

**Fix.** The same file first registers them with the new target, if that crosses and has room. The limits of `izar register` near the fork hold.

**Cost.** None.

**Test.** `TestARenewedTargetPassesItsSourcesOn`.
