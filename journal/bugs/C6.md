# C6: Entries that were only prepared counted as dropped

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A past thief of the hot key had many entries prepared, and one liar listed one more of them at each question. Every command refused, and a withdrawn move was dealt.

**Cause.** 2f+1 prepares were taken for a lock that might have been decided.

**Fix.** A lock counts for nothing once another entry is known to be decided in its place. Any other lock holds its keys and comes back, but stops other commands only while its move is open. One operator may show only a few locks. See [the gate](../decisions/takeover-gate.md).

**Cost.** Each command asks again for an entry of which it has only the prepares, in case somebody has the commits.

**Tests.** `TestEntriesThatNoWitnessLockedBlockNoCommandAfterATakeover`, `TestEntriesThatNoWitnessLockedBringNoWithdrawnMoveBack`, `TestASharingThatWasOnlyLockedOutlastsATakeover`.

**Attacked.** Held for resharings: read for a lock that passes for decided, and for a liar's endless list. A locked stop did come back, and no longer does: see [L16](L16.md).
