# L3217: the forecast counted on an order of events that nothing ensures

**Status.** Fixed. Found by an outside tester (a model). Case: pending-withdrawal-makes-false-room, second-file-frees-the-first-target and pooled-exit-is-no-transfer.

**How it showed.** Stake was sent to a validator that was still full, or was about to exit.

**Cause.** In the first form of [the forecast](../decisions/one-forecast.md) a pending withdrawal was room, the later of two files counted, and an exit counted only once a block had it.

**Fix.** A withdrawal makes room once it is paid. A source gets no file for a second target, and a written exit does not free the first. The node's pool of exits counts as an unsent file.

**Cost.** One more request. A node that refuses to show its pool is taken to have none there.

**Test.** `TestAPendingWithdrawalMakesNoRoom`, `TestASecondFileForASourceDoesNotFreeTheFirstTarget`, `TestNoStakeGoesToAValidatorWhoseExitWaitsInTheNodesPool`.
