# M1702: an unmigrated pool that proposes all blocks can stop for good

**Status.** Closed by [the retirement](../decisions/retiring-the-old-programs.md), and not cured: an unmigrated pool signs nothing at all. One that proposes all blocks of its chain must migrate on v0.3.1, since no opening could become final. The rest of this file is from before that.

**Found by** an outside tester, by reading. [S1581](S1581.md) had it as a cost.

**How it shows.** After two epochs with no block, no member has a lease. None proposes, so no block comes, and a vouch is refused.

**Cause.** A lease runs from the time of a block that shows no opening.

**Why it stays.** The members have the same disks, and get the same answers, as the holders of a halted key whose nodes are stuck. A vouch that stood for a lease got those slashed: S1581.
To let only blocks through is no safer. A stuck node and the true chain can draw one validator for the same slot, and both committees then propose.

**Test.** Marked as expected to fail: `TestAnUnmigratedPoolGetsALeaseOnAChainThatStandsStill`. `TestNoVouchStandsForALease` is its twin, and passes.
