# W624: `pool rebalance` said that no move would help, when an operator was silent

**Status.** Fixed.

Case: rebalance-takes-silence-for-balance

**Found by.** An outside tester.

**How it showed.** With the only idle operator down, it succeeded with `done: 0`.

**Cause.** Silent operators were left out, and not reported.

**Fix.** It makes the moves that it can, and then fails with `incomplete` and their names. A dry run warns. Only an operator that could gain a seat, or has one, counts: the first fix also failed for a dead operator that had been replaced, and the pool's walk-through caught that.

**Cost.** None.

**Test.** `TestARebalanceNamesTheOperatorsThatItCouldNotReach`, in `poolcli`.
