# M4: A leader that dies after its go-ahead loses a block of over 272 KiB

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A leader that dies after its go-ahead loses a block of over 272 KiB. Three blobs are enough. Any member can also forge a go-ahead. The simulation's excuse for this is in no contract. Breaks P4, and P22 of [the promises](../evidence/promises.md).

**Cause.** `patienceFor` gives up by 3/8 of the duty's time, and `bulkStore.awaits` heeds anybody.

**Lead.** Do not just remove the go-ahead. In the engine's test network that lost 9 of 16 settings with no fault. Heeding it only from the leader and in the last quarter, with the bulk sent to f + 1 members at once, lost none, and 0 of 144 crashes where today loses 18.
But a large block on thin or far links then lands at up to 3.3 s, and a real chain may orphan it. Measure on real packets, with home.yaml and lossy.yaml unchanged.
Those crashes came within 2 s. A faulty member that leads at 3 s can still lose the block, and we know no design that closes that for 21 blobs at 20 Mbit/s.
Four tests expect the early go-ahead, among them `TestALargeBlockDoesNotWaitForASlowBulk`. Record that cost, and replace them with tests as strict of the new rule.

**Tests.** Marked as expected to fail: `TestNoCrashOfTheLeaderLosesALargeBlock`, `TestNoCrashOfTheLeaderLosesALargeBlockOnFarLinks`, `TestALyingLeaderCannotHaveABlockSignedThatNobodyElseHolds` and `TestOnlyTheLeadersGoAheadCounts` (`internal/core/engine`);
`TestTheBriefsShareOfDutiesLands/go-ahead` and `TestFoundScenariosPassTheAudit/leader-dies-after-go-ahead` (`internal/lab/virtual`); `TestALargeBlockOutlivesItsLeaderInTheSimulation` (`internal/lab/sim`, seed 10804381618).
