# P940: a restore or a thief at its very end stopped a ceremony

**Status.** Fixed for a restore, and for a thief alone. Open for a thief with a lying member on its side.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it showed.** Three members had signed the certificate, and the fourth was restored to before it had the table. Every later meeting failed. By reading, a thief of the hot key could also have two members erase their secrets while a third was storing the key.

**Cause.** A member that has signed takes part in no other run, since a liar could otherwise get two certificates: [the decision](../decisions/ceremony.md). And before an erasure it asked only whether another member had the key already.

**Fix.** After such a meeting, those that have signed offer their table in the next. A member takes a copy of one that f + 1 show, and all then sign the same certificate. A member that has signed erases only once every other is halted.

**Cost.** One failed meeting, and one transfer of the table. Both rules need this release at the other members. A member that is restored to before the charter has lost its secrets, so that ceremony must be abandoned and begun again, as at any other moment.

**What is left.** A liar that holds back its signature has the whole certificate. A thief can give that to two members after the third has erased. To close that, an erasure after the pledge would take the guardian's mandate, which `pool izar abandon` does not need today. That was not built.

**Test.** `TestACeremonyBearsARestoreAtThePledge`, which now allows the one meeting that `TestAMemberThatHoldsBackItsSignatureGetsNoOtherCertificate` wants to fail, and demands the first certificate. `TestOnlyATableThatTwoMembersShowIsTaken` and `TestAMemberThatHasSignedErasesNothingWhileAnotherMayStoreTheKey`. Expected to fail: `TestAThiefAndALiarSpoilNoValidatorsKey`.
