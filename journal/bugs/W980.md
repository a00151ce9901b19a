# W980: a repeated `pool create` seated an operator that the plan left out

**Status.** Fixed.

Case: repeated-create-seats-a-left-out-operator

**Found by.** A tester. No release has it: the fix of [P907](P907.md) brought it.

**How it showed.** A planned member was down for two runs. The second gave its seat to the operator of `--leave-out`.

**Cause.** The stored plan did not keep those operators.

**Fix.** It keeps them, and each exchange by `pool create` excludes them. The list ends with the plan: after a later plan, a barred or retired member of an earlier batch can make way for any operator.

**Cost.** One more field in the plan.

**Test.** `TestARepeatedCreateSeatsNobodyThatThePlanLeavesOut`, `TestAChangedLabelSeatsNobodyThatThePlanLeavesOut`.
