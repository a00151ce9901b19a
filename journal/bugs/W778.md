# W778: a key that the members refused was booked as the pool's

**Status.** Fixed. Found by an outside tester. Case: key-live-elsewhere-is-booked.

**How it showed.** Its penalties were divided among operators that never signed for it.

**Cause.** An import's tenure began by the log alone.

**Fix.** The accounts ask the members once, and save their verdict. A key that over f have found live elsewhere does not count.

**Cost.** A report cannot book an imported key's epochs until over f of its members have answered once. If nothing books between a refusal and the next import, the refusal is not seen.

**Test.** `TestAKeyThatIsLiveElsewhereIsNotBooked`.
