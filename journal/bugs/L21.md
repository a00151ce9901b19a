# L21: after a takeover, `pool create` gives the ticket of a funded key that it cannot see to a second key

**Status.** Fixed. By reading, c99aaf23 had this too.

**How it showed.** A planned key was made at the four witnesses, and its deposit was written. They went out of reach, and the pool's folder went back to when the key was only planned.
The guardian took over, and `pool create` made a second key for the same plan, with no warning. Once the witnesses were back, `pool apply --dropped` failed with "the log has another key", and the pool no longer listed the first.

**Cause.** The gate knows only the dropped entries of those who answer. [Its third rule](../decisions/takeover-gate.md) waits for the former witnesses before an import, but not before a new key. A ticket has one key for ever.

**Fix.** A ticket that is planned after a takeover ends in that takeover's number. While entries may be unseen, [the gate](../decisions/takeover-gate.md#unseen-entries) refuses any other. A new plan has new tickets, so both keys fit in the log.

**Cost.** Such a plan must be discarded and made anew, unless the former witnesses answer.

**Tests.** `TestNoSecondKeyTakesTheTicketOfAKeyThatNobodyInReachKnows`, `TestAPlanFromBeforeATakeoverIsPlannedAnew`, and `unseen.pml`.

**Attacked.** By reading only: a ticket from before the last takeover passes only once the witnesses are heard, so S38 and S39 got round this fix too.
