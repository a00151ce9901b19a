# W902: `pool refresh` after a failed move seated a committee that nobody had named

**Status.** Fixed.

Case: refresh-changes-the-members

**Found by.** An outside tester.

**How it showed.** The refresh dealt the open move, exchanged its dead newcomer, signed that, and named nobody.

**Cause.** Any command took any open mandate for its own.

**Fix.** `refresh` and `resize` fail with `conflict` beside a move that they would not have ordered. A command exchanges only newcomers that it has chosen, or could have. No exchange brings back a member that the move was to drop.

**Cost.** `pool resume` and a repeated `pool rebalance` no longer get past a dead newcomer. The first command must be repeated, or the move discarded.

**Test.** `TestNoOtherCommandChangesTheMembersOfAFailedMove` and `TestEachPairOfSeatingCommandsKeepsToTheLastFlagsAndRules`.
