# S543: `pool stop` said to start a client for a key that its members had seen sign elsewhere

**Status.** Fixed.

Case: second-pool-stops-an-old-import

**Found by** a developer, from an outside tester's lead.

**How it showed.** v0.2.0 had imported a key into one pool, so it had no claim. A second pool imported it, and then stopped it. The command succeeded and said to start the new client, while the first pool went on attesting.

**Cause.** The command went only by claims, and by notes on its own machine.

**Fix.** After the stop it asks the members what their doppelganger checks have found. If over f have seen the key sign, it exports the history and releases the claim, but fails, and says to stop the other signer first.

A key that has never voted shows no check anything. Only its claim protects that.

**Cost.** One more question to each member.

**Test.** `TestAStopNamesAKeyThatSignsElsewhere`.
