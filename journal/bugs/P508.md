# P508: a view could take a halt back

**Status.** Fixed.

Case: none; only a test has shown it

**Found by** a developer, by reading.

**How it showed.** A view of the final records lacks an opening that only the head has. Its empty list of halts replaced the guard's.

**The cause.** Halts were a part of the view, and each view replaces the last.

**The fix.** The start check takes halts only from the head, and the guard adds each list to those that it has.

**The cost.** None.

**Tests.** `TestNoLaterViewTakesAHaltBack`, `TestTheEngineHearsOfAHaltWithOrWithoutAView`, the control `viewDropsHalt`, and the mutant `view-takes-a-halt-back`.
