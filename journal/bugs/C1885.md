# C1885: a second import at the holders of a left-out refresh stranded the key

**Status.** Fixed, but see [C1894](C1894.md). Cases: left-out-import-again-strands-the-key and move-to-left-out-holders-strands-the-key.

**Found by** an outside tester.

**How it showed.** A migration left out an import and its refresh. The owner imported the key at the same members. The switch became final, and the key could then not sign, move, stop or exit. A move that repeated a left-out one got a final switch too, and never a handover.

**Cause.** The members stored shares of generation 0, which their vaults had already ended in favour of the left-out generation 1. For the move they showed the left-out certificate in the place of a proof.

**Fix.** A member stores no share of a generation that the old log has ended in its vault, or has given to a resharing. So the command fails before its switch, and names `pool discard`. The first fix covered only the ended ones, and missed the move.

**Cost.** Such a key needs other members.

**Test.** `TestNoShareIsStoredOfAGenerationThatALeftOutMoveHasEnded` and `TestNoShareIsStoredOfAMoveThatRepeatsALeftOutOne`.
