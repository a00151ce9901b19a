# M11: A node that lags for two slots costs the rest of the epoch

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A member was cut off in an epoch's first two slots, while its node named an old source. It planned with that source, and when another member died the committee lost the rest of the epoch. Broke P4 of [the promises](../evidence/promises.md).

**Cause.** `shouldDelayPlan` wrote a doubtful source once the node had named it in two slots, with nobody heard.

**Fix.** Such a plan now waits until f + 1 other members name that source, or for the validator's own slot. It is written as soon as their reports come.
It does not wait if the node names the source of our last plan beside a block of the new epoch. That node has not fallen behind, and this is how finality stops.
Without that exception `scenarios/costs/cut-off-then-restart.yaml` fell from 387 to 235 of 387 in a trial. With it, all 387 land.

When a plan is written does not bear on safety: `recovery.pml` lets an owner write at any moment of its epoch.

**Cost.** A member that hears fewer than f + 1 others in the first epoch without finality, and whose node has no block after that epoch's first, has no plans yet. If it restarts then, it is fenced as in [M14](M14.md).

Two wrong nodes still get a wrong plan from a member that hears nobody. One keeps up with the blocks and yet names the last epoch's source. The other lags just as finality resumes after epochs without it.
Each shows all that a right node shows on a chain without finality, where waiting would risk a lock-out in place of one epoch. That is [M69](M69.md).

**Tests.** `TestFoundScenariosPassTheAudit/lagging-node-plans-alone` and `TestFoundScenariosLandTheBriefsShare/cut-off-then-restart` (`internal/lab/virtual`), and `internal/core/recovery/lagging_test.go`. Mutant: `lagging-node-plans-alone`.

**Attacked.** By reading, with nothing found: [the review](../evidence/key-life-third-review.md). Its mutants were run, and are caught.
