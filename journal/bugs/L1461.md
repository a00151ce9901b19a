# L1461: a top-up put stake under a leanXMSS key that was lost

**Status.** Fixed. Found by the test that holds each standing against each command. A tester found a gap in the first fix. Case: top-up-feeds-a-lost-key-beside-a-down-member.

**How it showed.** Two members had lost a registered key. `pool request consolidate` refused that target, and `pool top-up` wrote a deposit for it.

**Cause.** A top-up asked only for the standing of the validator's own BLS key.

**Fix.** While the chain takes registrations, it also asks for the standing at the fork of the key that the stake is registered to go under. That covers a source too.

**Cost.** Under Heze a top-up asks every member, and reads the node's whole state if some leanXMSS key is barred.

**Test.** `TestEachCommandGoesByEachStanding`.
