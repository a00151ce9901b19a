# C661: `pool apply` of a vouch waited for finality

**Status.** Fixed.

Case: applied-vouch-waits-for-finality

**Found by.** An outside tester.

**How it showed.** On a chain that did not finalise, the command never returned, and held the folder's lock against an exit.

**Cause.** `pool apply` had its own list of the mandates that need no wait.

**Fix.** `awaitEffect` says for both routes how long each kind of mandate is awaited.

**Cost.** None.

**Test.** `TestADraftedVouchNeedsNoFinality`.
