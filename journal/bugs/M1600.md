# M1600: an unmigrated pool stops while its execution nodes are down

**Status.** Closed by [the retirement](../decisions/retiring-the-old-programs.md), and not cured: an unmigrated pool signs nothing at all. A migrated one needs no reading: `TestMigratedSharesSignOnWithNoExecutionNodes`. The rest of this file is from before that.

**Found by** the second reader of the changed tests. The fix of [S544](S544.md) had it as a cost, and had given its test an easier case.

**How it shows.** All members have upgraded and sign. Then their execution nodes go down, and every key stops within two epochs.

**Cause.** A lease runs from a reading of the lane, by the member or by f + 1 witnesses.

**Why it stays.** With no reading, the members cannot tell this from `TestLaterWitnessesWithNoExecutionNodeStopAtAnOpening`, where they would sign beside another committee. S544 has the options that were tried. No further one was.

**Test.** Marked as expected to fail: `TestAHealthyPoolSignsThroughItsMigrationWithNoExecutionNodes`.
