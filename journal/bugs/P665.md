# P665: `pool discard` with no guardian dropped the plan

**Status.** Fixed.

Case: discard-without-guardian-drops-plan

**Found by.** An outside tester.

**How it showed.** The command wrote a draft and failed. The plan was gone, although nobody had signed.

**Cause.** The plan was dropped before the draft. `pool bar --lift` set its evidence aside in the same order.

**Fix.** Both follow the mandate. The draft names the plan, so that `pool apply` drops it.

**Cost.** An optional field in the file of mandates.

**Test.** `TestADiscardKeepsThePlanUntilItsDraftIsApplied`.
