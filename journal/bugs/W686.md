# W686: an offline guardian's first top-up was called a repeat

**Status.** Fixed.

Case: offline-top-up-is-called-a-repeat

**Found by.** A tester.

**How it showed.** `pool apply` logged the mandate, and the `pool top-up` that it asked for gave `"new": false`.

**Cause.** Only the command that logs a mandate can know that no other has used it.

**Fix.** `pool apply` writes the deposits itself, as new ones. After another wallet has sent the mandate, they still count as a repeat, for that reason.

**Cost.** None.

**Test.** `TestADraftedTopUpIsNewOnce`.
