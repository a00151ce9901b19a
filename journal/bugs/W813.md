# W813: the status said CANNOT SIGN while the operator signed

**Status.** Fixed. Found by an outside tester. Case: cannot-sign-while-signing.

**How it showed.** The chain had no block for over an epoch, and all attestations landed.

**Cause.** An old head counted as a halt, though the engine goes on.

**Fix.** It is the problem `old_head`, and a halt only while no partial is released.

**Cost.** A new concern.

**Test.** `TestEachConcernShowsAloneAndEverywhere`.
