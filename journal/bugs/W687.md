# W687: `pool apply` carried out moves that its file did not order

**Status.** Fixed.

Case: apply-carries-out-another-mandate

**Found by.** A tester.

**How it showed.** A file that changed the graffiti failed for an earlier open move, or dealt it.

**Cause.** It ended by dealing all that the log had open.

**Fix.** It deals only the validators that its mandates name.

**Cost.** None.

**Test.** `TestApplyDealsOnlyItsOwnMoves`.
