# M1041: after a peer had gone back to v0.3.0, one stall stopped a member's plans

**Status.** Fixed. No release had it.

Case: peer-back-on-v0.3.0-stops-plans

**Found by** an outside tester.

**How it showed.** Beside a dead member, a stall of 4 s cost 48 of 48 attestations.

**Cause.** The narrowing of [S578](S578.md) waits for the answer of each peer that has ever sent a token. v0.3.0 gives none.

**Fix.** Each new link must show again that its peer has tokens.

**Cost.** None.

**Test.** `TestAfterAnAbsenceAProofWaitsFor2fMembers`.
