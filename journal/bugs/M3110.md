# M3110: beside an upgraded fallback, a fork's first three slots were signed under the old fork

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `old-first-node-costs-a-forks-first-slots`.

**How it showed.** First nodes lacked Gloas, and the fallbacks had its first block. All votes of three slots were signed under Fulu, and refused.

**Cause.** To guard against a lying fallback, its fork counted only once the first node's head was over three slots old.

**Fix.** It also counts as soon as the fallback has a block of the fork and the first node has none, if 2f fellows in each committee say that their nodes date it.

**Cost.** If 2f + 1 members' fallbacks make up the same fork, they can cost the duties until the first node has a block in that epoch. Duties before the fork's first block are still signed under the old fork.

**Test.** `TestAFallbacksForkCountsFromItsFirstBlockIfTheFellowsDateIt` and `TestAForkIsBackedOnlyIfEachCommitteeHas2fPeersThatDateIt`.
