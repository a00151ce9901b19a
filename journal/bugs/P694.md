# P694: an interrupted plan outlived another folder's discard

**Status.** Fixed.

Case: discarded-plan-returns-after-interrupt

**Found by.** A tester.

**How it showed.** A creation was interrupted, and another folder discarded its keys. The next `pool create` made them.

**Cause.** The plan noted from where on to look for withdrawals only at a creation's end.

**Fix.** It notes that when it is saved.

**Cost.** The plan is saved twice.

**Test.** `TestAnotherFoldersDiscardEndsAnInterruptedPlan`.
