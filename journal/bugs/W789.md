# W789: a stopped key's tenure is guessed if nothing was booked before its stop

**Status.** Open. Found by an outside tester. Case: stopped-refused-key-is-booked.

**How it showed.** After a refused import and `pool stop`, the key's penalties went to operators that never signed. A late stop that nobody shows counts as on time.

**Cause.** The members forget a key that they have stopped, and only the accounts save what they said.

**Fix.** Not tried. `pool stop` could save the key's tenures before it ends them.

**Test.** `TestAKeyThatWasRefusedAndThenStoppedIsNotBooked`.
