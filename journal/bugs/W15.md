# W15: a history with the target 2^64 - 2 passed the check for the far future

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The key was imported, and never signed.

**Cause.** `importWatermark` added the length of the doppelganger check before it compared, and the sum overflowed.

**Fix.** It bounds the history's source, target and slot before any sum.

**Cost.** None.

**Tests.** `TestAnImportRefusesEveryHistoryOfTheFarFuture`.

**Attacked.** By reading only. Source, target and slot are each bounded before any sum, and `--first-epoch` before its slot is computed. Nothing was found.
