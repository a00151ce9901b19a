# M9: An adopted plan is not saved, so an ordinary stop fences the member again

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A member was away over an epoch's edge, adopted the others' plans, and was stopped and started in that epoch. It was fenced again, and with one more member dead the committee stopped. Broke P4 and P18 of [the promises](../evidence/promises.md).

**Cause.** `recovery.adopt` wrote the plan only in an epoch that it owned, and only if it had none of its own.

**Fix.** The store keeps the last adopted plan apart from the member's own. A start adopts it again, if it is for the start epoch. That is the same as hearing the old confirmations once more, which the rules have always allowed.
It also serves a member that is not cleared, and one that had a wrong plan of its own. The clearing reads only the member's own plan, so an adopted one ends no doubt, and hides no plan that does.

**Cost.** The slashing store has version 4, which v0.1.0 refuses. An entry has 137 bytes in place of 116. A frame that ends an adoption causes a sync.

**Tests.** `TestAnAdoptedPlanOutlastsAnOrdinaryStop` (`internal/lab/virtual`), and `internal/core/recovery/adopted_test.go`.
`recovery.pml` with `KEEP_ADOPTED`: beside a person's vouch, a pool's vouch and a lost signing limit, with two controls. `model/clearing` keeps an adopted plan over a restart, and has the control `adoptedClears`.
Mutants: `adopts-again-for-any-epoch`, `adopted-plan-clears`.

**Attacked.** By reading it beside the clearing, limits and vouches, and by a test of a start with every clock wrong. That found [S44](S44.md), which is fixed.
