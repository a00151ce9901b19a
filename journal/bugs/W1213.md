# W1213: a renewal dropped the stopped sources of its target

**Status.** Fixed. Found by a tester. Case: renewal-drops-a-stopped-source.

**How it showed.** The fork exited a stopped source with its stake, after its target had been consolidated into a new one.

**Cause.** Only validators that the pool still runs counted as sources.

**Fix.** Each one with the target's withdrawal address counts.

**Test.** `TestARenewedTargetPassesAStoppedSourceOn`.
