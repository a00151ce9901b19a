# W1202: a move with no beacon node did not wait for the leanXMSS key

**Status.** Fixed. Found by a developer, by reading.

**How it showed.** Under Izar, a folder that had not made the key called a move done while its new member had no part of it.

**Cause.** A silent beacon node counted as "before Heze".

**Fix.** Only a node that answers rules the keys out. Otherwise the members are asked.

**Cost.** One more question to the members of such a move.

**Test.** `TestAMoveWithNoBeaconNodeStillAwaitsTheIzarKey`.
