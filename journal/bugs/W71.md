# W71: `pool replace` says that an operator has no seat left, although the log lacks a noted takeover

**Status.** Fixed. It was a way round the fix of [W50](W50.md).

**How it showed.** A key was imported after a takeover, and the pool's store went back to before that. The guardian had its note. `pool replace` of a member of that key said nothing of it.

**Cause.** The warning went only by the log's own takeovers.

**Fix.** It also comes while a later takeover is noted, and its witnesses are unheard.

**Cost.** None.

**Tests.** `TestReplacingAWitnessOfATakeoverThatTheLogLacksSaysThatItMayStillHaveSeats`.
