# P3201: more stake went under a worn key

**Status.** Fixed. Found by an outside tester (a model). Case: consolidates-into-a-worn-key.

**How it showed.** `pool request consolidate` took a target that the status said to leave.

**Cause.** Only the key's age was looked at.

**Fix.** [The one forecast](../decisions/one-forecast.md) counts stake that comes under a worn key as a loss, also by a top-up or through a source. The plan gives such a key no new source.

**Cost.** A pool may need one more key.

**Test.** `TestNoStakeGoesUnderAWornKeyOrAThiefsValidator`.
