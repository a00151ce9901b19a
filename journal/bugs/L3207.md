# L3207: a deposit was written too late to be registered for Izar

**Status.** Fixed. Found by an outside tester (a model). Case: create-writes-a-deposit-too-late-for-izar.

**How it showed.** Six epochs before the fork, nothing warned. The fork exited the validator.

**Cause.** Creation was refused only once Izar was in force.

**Fix.** With a dated fork, creation is refused unless the queue of deposits, the activation and the contract's close leave time. A top-up must be credited before the fork. On a public network, each file of deposits comes with a note on Izar.

**Cost.** With a dated fork, a creation reads the queue of deposits three times.

**Test.** `TestNoDepositIsWrittenThatTheQueueKeepsUntilItIsTooLate`.
