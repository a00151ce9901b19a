# S44: after a start with every clock wrong, an adopted plan took the lowest source under a later plan's

**Status.** Fixed. It came with the fix of [M9](M9.md), and was never released.

**How it showed.** A member adopted a plan with source 1 in epoch 5, and wrote and confirmed one with source 5 in epoch 6. It then started from its current disk, with its own clock and its node's back in epoch 5.
It reported source 1 for epoch 6, of whose plan it was a backer. Before M9 it reported 5. Such a report lets restored fellows go under a signature's source. No signature was made in that test.

**Cause.** Where every clock is wrong, the disk is the second line of defence: `lowestSourceAtStart` goes by a plan from after the start. `AdoptAgain` set the lowest source first, and looked only at the adopted plan.

**Fix.** A start adopts no plan again for a validator that has a later plan of our own. With one right clock there is no such plan, so the models are as they were.

**Cost.** None.

**Tests.** `TestAnAdoptedPlanCountsForNothingBesideALaterPlanOfOurOwn` (`internal/core/recovery`). It passes before M9 too.

**Attacked.** Only by reading, which found nothing. With the fix taken out, its test fails.
