# L20: the proof in a stop's stale draft was still good

**Status.** Fixed.

**How it showed.** An owner drafted `pool stop`, never applied it, and destroyed the keystore. After a later mandate, a thief of the guardian's keys and of the hot key signed a new stop around the draft's proof, and the log took it.
The members would then have erased their shares. No delay applies.

**Cause.** A proof names the chain of mandates, the key and the generation, and no mandate. It cannot name one: a dropped stop comes back with its old proof in a new mandate ([L16](L16.md)).

**Fix.** `pool stop` also signs the mandate itself, with the sum of the keys that it stops (`poollog/owner.go`). That signature stands among the guardian's, so no format changed, and it travels in the draft's file.
A witness prepares a stop only with it, or if the stop was carried out before: in the log, or in a decided entry that a takeover has dropped.

**Cost.** A stop that v0.1.0 has drafted is refused, and must be drafted again. Only the witnesses judge the signature, since old logs have none. So as for the delay, it takes one honest witness of this release among any 2f + 1.
A draft that is not stale is still the owner's order, and a thief of both keys can apply it. Any later mandate ends that.

**Tests.** `TestTheProofInAStaleDraftStopsNoKey`, `TestTheOwnersSignatureServesOnlyItsOwnMandate`, `TestAnOfflineGuardianSignsTheStopOfTwoKeys`, and a mutant. The tests that order a stop by hand now sign as its owner.

**Attacked.** By reading only: a key stopped twice in one mandate, a stale stop beside one that was carried out, a thief's own key in the sum, and a guardian of 16 keys. Each sum needs the victim's key, and the owner's signature has room.
