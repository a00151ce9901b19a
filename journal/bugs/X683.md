# X683: an old `pool revoke --all` succeeded, and left a later key in force

**Status.** Fixed.

Case: signed-revocation-misses-the-next-key

**Found by.** A tester.

**How it showed.** The revocation was signed ahead. After `pool hot-key` and `pool delegate`, applying it exited 0, and the new key went on exiting validators.

**Cause.** The mandate names the keys of its draft's time, and nothing looked at what was left.

**Fix.** A revocation of all keys fails, on both routes, if a delegation is left, and names it. No mandate can name a key that does not exist yet, so the manual says when to sign again.

**Cost.** An optional field in the file of mandates. A draft of v0.3.0 counts as one of all keys: it takes effect, and then fails if other delegations stay.

**Test.** `TestARevocationOfAllFailsIfALaterKeyIsLeft`.
