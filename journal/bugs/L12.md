# L12: After a takeover, a second key took the ticket of a key that had its deposit

**Status.** Fixed. One more case was [L21](L21.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A takeover kept a mandate to create a key, and dropped the key's sharing with a member's admission. `pool resume` made another key, and wrote a second deposit.

**Cause.** The kept move was open again, and a sharing that could not come back yet blocked nothing.

**Fix.** A takeover closes every open move, and the gate holds the ticket. `pool apply --dropped` orders the admission again, and brings the key back after the delay. See [the gate](../decisions/takeover-gate.md).

**Cost.** As for [S9](S9.md) and [L11](L11.md).

**Tests.** `TestNoSecondKeyTakesTheTicketOfAKeyThatATakeoverHasDropped`, `TestAnEarlierBuildsTakeoverLetsNoSecondKeyTakeATicket`.

**Attacked.** Read for a way round the gate by an offline mandate and by `pool resume`, and none was found: a rival move of a held ticket stops every command.
With real processes, a key that v0.1.0 had made, funded and dropped came back after the upgrade. The gate's third rule does not cover `pool create`.
