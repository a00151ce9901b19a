# W3506: a restore advised serving a pool that the operator had stopped

**Status.** Fixed.

**Found by** an outside tester (a model). Case: restore-advises-serving-a-stopped-pool.

**How it showed.** It said that the folder serves no pool, and to run `splitkey serve` for each. That undid the stop in silence.

**Cause.** It counted only served definitions.

**Fix.** It names the stopped pools in place of the advice, and `serve` says when it undoes a stop.

**Cost.** None.

**Tests.** `TestARestoreAdvisesNoServingOfAStoppedPool`.
