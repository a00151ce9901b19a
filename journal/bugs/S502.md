# S502: a vouch with no flag passed moved keys while the log was unread

**Status.** Fixed.

Case: vouch-without-view

**Found by** an outside tester.

**How it showed.** Three restored former members had no execution node. A plain `vouch` succeeded, and 5 or 6 of 6 keys were slashed.

**The cause.** The command counted the generations that its view ends. With no view that is zero.

**The fix.** The recovery also counts the shares for which it has no view. The operator itself refuses a vouch for those without `--despite-switch`.

**The cost.** On a chain that has stopped, a vouch needs the flag.

**Tests.** `TestAVouchNeedsAViewOrTheFlag`, `TestTheStateCountsSharesWithNoView`, the control `vouchWithoutView`, and the mutant `vouch-without-a-view`.
