# P734: a `join` that was killed before it wrote the record failed at every repeat

**Status.** Fixed. Found by an outside tester. Case: killed-join-cannot-be-repeated.

**How it showed.** Each repeat said "cannot read the operator record".

**Cause.** Only `init` wrote a missing record from the vault.

**Fix.** Both share that step.

**Cost.** None.

**Test.** `TestARepeatedJoinDropsNoFlagAndFinishesAKilledOne`.
