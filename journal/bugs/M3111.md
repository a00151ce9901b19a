# M3111: on an empty chain, a fallback that never answered failed every look-up

**Status.** Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** Only in a test: "its head is over an epoch old", from the only node that answers.

**Cause.** `askOfState` took a node that it had never heard for one that may be ahead.

**Fix.** A node that has failed, and has never named a head, no longer counts so. One that is only slow still does.

**Cost.** None.

**Test.** `TestASpareThatNeverAnsweredFailsNoLookUpOnAnEmptyChain`.
