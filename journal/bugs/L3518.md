# L3518: the step for eth-docker gave the operator's own fees to the pool

**Status.** Fixed.

**Found by** an outside tester (a model). Case: eth-docker-advice-gives-own-fees-away.

**How it showed.** It was read, and not run.

**Cause.** That stack's `FEE_RECIPIENT` is also its own validator client's default.

**Fix.** The manual has the operator give each own key its recipient first.

**Cost.** None.

**Tests.** None: only the manual changed.
