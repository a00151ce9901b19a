# W540: the status said that all was erased, while a failed move had left a threshold of shares

**Status.** Fixed.

Case: failed-move-leaves-an-unlisted-threshold

**Found by** an outside tester.

**How it showed.** A move to four new members failed at one full disk, and was discarded. The other three held the key for 15 epochs, and were asked to back it up. Nothing told the owner.

**Cause.** The status asked only the members of logged generations.

**Fix.** Each operator's condition counts its shares that the log lacks, so any folder can see them. The finding `unused_shares` names those operators. An operator that drops such shares asks for older backups to be destroyed.

An operator on v0.3.0 does not count them.

**Cost.** An optional field.

**Test.** `TestTheSharesOfAFailedMoveCountAsUnused` and `TestUnusedSharesAreNotCalledErased`.
