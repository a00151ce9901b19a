# W901: a corrected `pool replace` ignored `--with` and `--leave-out`

**Status.** Fixed.

Case: replace-ignores-with

**Found by.** An outside tester.

**How it showed.** `pool replace dave --with frank --leave-out erin` seated erin, whom an interrupted run had ordered.

**Cause.** The planner asked only whether the open move had the leaver.

**Fix.** An open replacement of the same leaver is ordered anew if its newcomer does not fit, and the command prints both committees. Any other open move that does not fit is a `conflict`.

**Cost.** One more mandate.

**Test.** `TestACorrectedReplacementSeatsTheNamedOperator` and `TestEachPairOfSeatingCommandsKeepsToTheLastFlagsAndRules`.
