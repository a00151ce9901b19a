# M3107: one pool's unsaved change held up the later pools' logs

**Status.** Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** Only in a test.

**Cause.** `followLogs` returned at the first failure.

**Fix.** It goes on, and reports all failures.

**Cost.** None.

**Test.** `TestAPoolWhoseChangeCannotBeSavedHoldsUpNoOther`.
