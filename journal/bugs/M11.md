# M11: A node that lags for two slots costs the rest of the epoch

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A node that lags for two slots costs the rest of the epoch. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** `shouldDelayPlan` writes a doubtful source with nobody heard.

**Lead.** Write it only once f + 1 others name it, or at the validator's own slot.
That has a price, which no rule avoids: `scenarios/costs/cut-off-then-restart.yaml` falls from 387 to 235 of 387. `TestADoubtfulSourceWaitsForASecondSlotAndForTheOthersWord` asserts the old rule.

**Tests.** Marked as expected to fail: `TestFoundScenariosPassTheAudit/lagging-node-plans-alone` (`internal/lab/virtual`).
