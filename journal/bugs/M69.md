# M69: A node that keeps up but names the old source costs a cut-off member the epoch

**Status.** Open, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure). It is what the fix of [M11](M11.md) leaves.

**How it showed.** A member heard nobody in an epoch's first two slots. Its node had that epoch's blocks, and yet named the last epoch's source. The member planned with it, and refused the right vote seven slots later.
Breaks P4 of [the promises](../evidence/promises.md) if f others are faulty too. Nothing is slashable. A node that lags just as finality resumes does the same.

**Cause.** That is all that a member sees when finality stops, and there it must plan.

**Why no fix is possible.** The two cases are the same until the node changes its answer, so the member plans in both or in neither.

- *In neither.* A restart then finds no plan, and without finality the member is fenced until a person vouches ([M14](M14.md)). That trades one epoch beside a wrong node for a lock-out beside a right one.
  It was tried for M11: `cut-off-then-restart.yaml` fell from 387 to 235 of 387 duties.
- *In both, and replace the plan.* Say that source 3 is replaced by 4, and (4, 5) is signed. A disk from before the replacement shows a plan with source 3 for epoch 5, which is what lets its member sign (3, 6). That vote surrounds the first.
  We tried that rule in `model/keeper`, as `raisesSource`: it has a surrounding vote within 21,792 states.

**Tests.** Marked as expected to fail: `TestANodeThatKeepsUpButNamesTheOldSourceCostsNoEpoch` (`internal/core/recovery`). `TestAMemberThatHearsNobodyPlansAsFinalityStops` passes, and begins with the same steps.

**Attacked**, by reading. To plan later only moves the choice: a crash before the plan is the lock-out, and a node that is put right after it is this bug. The argument holds.

**Second reading,** by a model that wrote none of the above. It holds, as the same trade as [M15](M15.md), and with the same gap for operators with a TPM.
