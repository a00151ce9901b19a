# A repeated `pool create` deals shares to the operator that the plan's `--leave-out` names
Kind: wrong answer
Takes: one planned member is down for two runs of `pool create` with the guardian
Breaks: docs/pool.md#choose-the-committees: `--leave-out` skips operators
Seen: 3 of 3 runs; control 0 of 1. v0.3.0 does not have it: the fix of P907 brought it

`pool plan --validators 2 --leave-out erin`. Dave is down, so `pool create` fails, and says that the same command tries again. That repeat signs a new mandate with Erin in Dave's place, makes both keys, writes their deposits and exits 0. Only a note at the end names her. `pool create` has no `--leave-out` to prevent it. v0.3.0 waits for Dave.

Cause: the stored plan keeps `Named`, but not the operators that were left out. `Reorder` chooses among all candidates. So does `planner.Create` for a changed label (P903), and for a batch's dropped keys (W672). Read.

Fix to try: store the left-out operators in the plan, and exclude them from each exchange.
