# L16: After a takeover, the proof of a withdrawn stop is good again

**Status.** Open. The fix of [L11](L11.md) and [L15](L15.md) has widened it, and stays, since those needed no guardian.

**How it showed.** A takeover drops the withdrawal of a stop. A thief of the guardian's keys and of the hot key signs a new stop with the old proof, and the log takes it.
The members would then erase their shares, although the owner may have destroyed the keystore.

**Cause.** The log forgets a proof with its dropped mandate, and a takeover frees the proof of a stop that it closes. A dropped stop's sharing needs that to come back.
At c99aaf23 a kept stop's proof stayed spent, and `pool apply --dropped` spent a dropped one again if its mandate still fitted.

**Fix.** None yet. Ordering the stop again and withdrawing it would bring L15 back. A lead: let a proof name the log's last takeover.
A dropped stop would then come back only by `pool stop` with the keystore, which the gate must allow.

**Cost.** None so far.

**Tests.** `TestTheProofOfAWithdrawnStopStaysSpentAfterATakeover`, which is marked as expected to fail.
