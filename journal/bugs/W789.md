# W789: a stopped key's tenure was guessed if nothing was booked before its stop

**Status.** Fixed. Found by an outside tester. Case: stopped-refused-key-is-booked.

**How it showed.** After a refused import and `pool stop`, the key's penalties went to operators that never signed. A late stop that nobody shows counted as on time, and nothing said so.

**Cause.** The members forgot a check with its share, and only the accounts saved what they had said. A second import and `pool free` hid a refusal in the same way.

**Fix.** A member notes how a check ended when it erases the share. Each command notes in `tenures.cbor` what it hears of imports and stops. If neither shows an import's verdict, its epochs are a gap. If neither shows when a stop took effect, the key is booked up to the epoch for which that was due, and each report names the key: a gap there would have no end ([L788](L788.md)).

**Cost.** An optional field in the vault and in a holding, a new file, and one more survey in `pool stop`. A key that v0.3.0 has stopped, and that no books have seen, leaves a gap. An import of the witnesses' log that nobody remembers still counts as passed.

**Test.** `TestAKeyThatWasRefusedAndThenStoppedIsNotBooked`, `TestWhetherAStoppedKeyWasRefusedIsKnownOrAGap`.
