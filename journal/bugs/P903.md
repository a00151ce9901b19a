# P903: `pool create` broke a hard label that had changed since the plan

**Status.** Fixed.

Case: create-breaks-hard-labels

**Found by.** An outside tester.

**How it showed.** Two planned members were corrected to one provider. The committee of four got both.

**Cause.** A plan was checked only for bars and retirements.

**Fix.** `create` holds each committee to the labels and capacities, exchanges who does not fit, and prints that. A plan notes whether its members were named, and then fails with `conflict`.

**Cost.** The stored plan has one more optional field. For a plan of v0.3.0, see [W1425](W1425.md).

**Test.** `TestCreateKeepsToALabelThatHasChangedSinceThePlan`, `TestCreateExchangesNoNamedMember` and `TestEachPairOfSeatingCommandsKeepsToTheLastFlagsAndRules`.
