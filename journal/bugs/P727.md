# P727: the Helm chart's pod could not make its operator if a label was empty

**Status.** Fixed. Found by an outside tester. Case: helm-empty-label-never-starts.

**How it showed.** With `operator.labels.region=` on a new volume, the start script failed for ever.

**Cause.** The script gives the same flags to `init` and `record`, and only `record` dropped an empty label.

**Fix.** `init` and `join` drop it too.

**Cost.** None.

**Test.** `TestInitDropsALabelWithNoValue`.
