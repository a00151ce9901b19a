# W11: `status --can-stop` says yes during a passing halt, and a reload accepts a spare whose clock then stops all signing

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** `status --can-stop` says yes during a passing halt, and a reload accepts a spare whose clock then stops all signing. Breaks P33, P57 of [the promises](../evidence/promises.md).

**Cause.** `adviseOnStop` takes any halt for lasting; `tryNode` takes one reading.

**Lead.** No fix has been tried yet. Begin with the cause.

**Tests.** Marked as expected to fail: `TestAnOperatorThatIsStartingKnowsThatItCannotStop` (`internal/lab/virtual`), `TestAReloadRefusesASpareWhoseClockWouldHaveAVeto` (`internal/lab/virtual`).
