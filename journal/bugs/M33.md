# M33: 2,048 idle connections block an invitation

**Status.** Fixed.

**How it showed.** With that many connections open that sent nothing, an operator that had the link got no answer.

**Cause.** The desk stopped accepting at its limit, and each idle connection kept its place for 20 s.

**Fix.** Callers that have not shown the link get half of the places at most. Beyond that, the host with the most loses its oldest connection.

**Cost.** Of over 1,024 operators that are in their handshakes at the same moment, some must call again.

**Tests.** `TestIdleConnectionsKeepNoInvitedOperatorOut` (`internal/base/invitation`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
