# P654: an exit that could not be signed used up the delegation

**Status.** Fixed.

Case: failed-exit-uses-up-delegation

**Found by.** An outside tester.

**How it showed.** A delegated exit of a key with no deposit paid for a record, counted against the limit, and then failed.

**Cause.** The order was logged before the chain was asked.

**Fix.** `exitTerms` runs before any mandate: the fork, the clocks and the indices. A delegated key orders only the exits that have an index.

**Cost.** A delegated exit asks the beacon node twice.

**Test.** `TestAnExitThatCannotBeSignedLeavesTheDelegationWhole`.
