# W1120: the first node's wrong figure was booked beside a sound second node

**Status.** Fixed. Found by a developer, with the test below.

**How it showed.** A reward that was one gwei off, a wrong bid, gas price or activation epoch each gave wrong books for good, and the report exited 0.

**Cause.** The second node was asked only if the first failed, and a possible figure fails no check.

**Fix.** Every node gives each epoch, and has drafts of its own. See [the decision](../decisions/accounts-from-every-node.md).

**Cost.** Each of the pool's nodes now bears the accounts' requests, and a reading waits up to half an epoch for the slowest. Two nodes that differ leave a gap until a person names one.

**Test.** `TestOneWrongFieldOfTheFirstNodeChangesNoBooks`. The first form of the fix waited for a fallback that hung, which lost epochs: `TestAFallbackThatHangsCostsTheBooksNoEpoch`.
