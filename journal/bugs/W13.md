# W13: Duties that landed are counted as missed

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** All duties of a batch were missed if the node refused one kind. After a clock was briefly ahead, so were those of slots still to come. Breaks P56 of [the promises](../evidence/promises.md).

**Cause.** `Driver.submit` had one error for a batch. `Engine.settle` went by the wall clock alone.

**Fix.** `beacon.ErrorFor` gives each duty the error of its own request, and a later try never undoes an acceptance.
After a leap of the clock that no node has confirmed, duties are settled only as the monotonic clock passes them (`engine/overdue.go`).

A node that refused some items of one list still failed that whole request, until [W83](W83.md).

**Cost.** After a suspension, the misses are reported only once a node has shown the time.

**Tests.** `TestAnAcceptedAttestationIsNotCountedAsMissed` and `TestAClockThatWasAheadLeavesNoMissOfASlotToCome`, in `internal/lab/virtual`.

**Attacked.** By reading only, and nothing found. Tried: the places of the errors in a batch that has lost its overdue duties, a second try that is refused, and a clock that leaps and stays.
