# L21: after a takeover, `pool create` gives the ticket of a funded key that it cannot see to a second key

**Status.** Open. It is what the fix of [L12](L12.md) has left. By reading, c99aaf23 had this too: its gate knew only the dropped entries of those who answered.

**How it showed.** A planned key was made at the four witnesses, and its deposit was written. They went out of reach, and the pool's folder went back to when the key was only planned.
The guardian took over, and `pool create` made a second key for the same plan, with no warning. Once the witnesses were back, `pool apply --dropped` failed with "the log has another key", and the pool no longer listed the first.

**Cause.** The gate knows only the dropped entries of those who answer. [Its third rule](../decisions/takeover-gate.md) waits for the former witnesses before an import, but not before a new key. A ticket has one key for ever.

**Fix.** None has been tried. A lead: apply the third rule to a plan from before the takeover, or give each such plan a new ticket, so that both keys fit in the log.

**Cost.** None so far.

**Tests.** `TestNoSecondKeyTakesTheTicketOfAKeyThatNobodyInReachKnows` (`internal/pool/coordinator`), which is marked as expected to fail.
