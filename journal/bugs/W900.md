# W900: a corrected `pool import` dealt a share to the operator that it was to leave out

**Status.** Fixed.

Case: import-ignores-committee

**Found by.** An outside tester.

**How it showed.** An import was interrupted after its mandate, and given again with another `--committee` and `--leave-out`. It dealt to the first committee, and exited 0.

**Cause.** The planner passed over a key whose import was open.

**Fix.** An open first import that does not meet `--committee`, `--size` or `--leave-out` is ordered anew, and each dealing passes [the gate](../decisions/seating-gate.md). A second import still goes to the present members, whatever is named, since its history must reach those who may sign.

**Cost.** One more mandate.

**Test.** `TestACorrectedImportGoesToTheNamedMembers` and `TestEachPairOfSeatingCommandsKeepsToTheLastFlagsAndRules`.
