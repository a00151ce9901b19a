# P688: `pool replace` asked for the dead member back

**Status.** Fixed.

**Found by.** The drawn histories of orders, in seeds 85 and 190 of 200.

**How it showed.** A creation was killed before finality, and a member died. Its replacement failed with "bring the silent ones back", and so did each repeat of the batch.

**Cause.** A key that is under way is reshared in a second pass, but only if its own job had succeeded. A new key's job needs every member.

**Fix.** The second pass takes each new key that has its certificate.

**Cost.** None.

**Test.** `TestAReplacementTakesANewKeyWhoseLeaverNeverConfirmed`.
