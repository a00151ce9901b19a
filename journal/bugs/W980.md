# W980: a repeated `pool create` seated an operator that the plan left out

**Status.** Fixed.

Case: repeated-create-seats-a-left-out-operator

**Found by.** A tester. No release has it: the fix of [P907](P907.md) brought it.

**How it showed.** A planned member was down for two runs. The second gave its seat to the operator of `--leave-out`.

**Cause.** The stored plan did not keep those operators.

**Fix.** The plan's entry in the [book of orders](../decisions/standing-orders.md) keeps them until its keys are made, also after a later plan. `pool create`, `pool bar` and `pool replace` give them no seat of those keys.

**Cost.** If only such an operator could take an unmade key's seat, `pool replace` asks for a discard first.

**Test.** `TestARepeatedCreateSeatsNobodyThatThePlanLeavesOut`, `TestAChangedLabelSeatsNobodyThatThePlanLeavesOut`, `TestAnOperatorStaysLeftOutOfABatchAfterALaterPlan`, `TestNoBarOrReplacementSeatsAnOperatorThatThePlanLeavesOut`.
