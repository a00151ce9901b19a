# W673: a discarded batch was called made

**Status.** Fixed.

Case: discarded-batch-is-called-made

**Found by.** An outside tester.

**How it showed.** After `pool discard`, each `pool create --batch` failed with `incomplete`, and no retry could succeed.

**Cause.** Given-up keys counted as made, and withdrawn ones not at all.

**Fix.** Both `plan` and `create` fail with `conflict`, and say how many were given up. A deposit that only another folder has gives `failed`, since no retry helps there either.

**Cost.** None.

**Test.** `TestADiscardedBatchIsCalledGivenUp`.
