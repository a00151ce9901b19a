# W63: a committee signs nothing for epochs, and the pool says "can sign", or a member "ready"

**Status.** Fixed. It was what remained of [W33](W33.md).

**How it showed.** In 4 of the first 40 [drawn runs](../evidence/drawn-verdicts.md). In one, three members of four were slow, and one of them lied. Nothing landed for two epochs, and the pool said "One more failure could stop 4 of 4 validators".
Breaks P55, P59 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** Each verdict went by a cause. With a mix of causes, no member had over f accusers, and no run of misses had one reason.

**Fix.** The outcome counts too. A member that has missed every attestation of a committee for a whole epoch has the problem `nothing_signed`, unless it has another problem.
It tells the pool as it does of a dispute, and the pool then does not count on it there. The pool names no such member where others' troubles already explain the misses.
Neither problem now outlasts a committee that has handed all of its validators over.

**Cost.** As for W33, it ends only with the committee's next attestation. A member that does not collect a vote cannot know that too few partials came, so it may stay ready while the collectors are not.

**Tests.** `TestACommitteeThatSignsNothingIsNotShownToSign`, two rows of `TestEachConcernShowsAloneAndEverywhere`, and `TestDrawnVerdictsAgreeWithTheChain`.

**Attacked.** Its row fails with the fix taken out. By reading, a key in the doppelganger check has no duties and so raises nothing, and a liar's word counts only against itself.
