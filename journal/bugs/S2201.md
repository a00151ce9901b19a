# S2201: a worker that hangs as it uses its TPM hides a copy, or plans beside it

**Status.** Narrowed. The rest is open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by** a [test of the fix](../evidence/signing-rules-test.md) for [S2200](S2200.md).

**How it showed.** On real processes with swtpm, and no finality. Three workers were frozen between a read of the TPM and the write that stamps an epoch's plans. Copies on the same machine planned the next epoch, voted, and were killed. The attesters were drawn again, and the workers woke.
Their writes arrived, the TPM proved their starts, and 24 of 64 validators were slashed. The freeze was timed by a relay on the TPM's socket. By chance it would have to fall within a few milliseconds of an epoch.

**Cause.** A TPM cannot compare before it writes, so the late write replaced the copy's stamp. The code that does so is as in v0.3.1.

**What is fixed.** A stamp whose write ends over two seconds after the read began counts as a twin: the cell is blanked, and the next start is not proven. A stop waits for that blank.
`twinKeepsTPM` in `model/keeper` is the control. The model has a read and its write as one step, so it could not find this.

**Cost.** A TPM that once takes over two seconds costs the next start its proof, the keeper's too.

**What is left.**

- The worker hangs with a plan for epoch E in its memory, before the TPM has its stamp. The TPM's older stamp proves a copy's start in E, so the copy plans E. The worker wakes and sees the twin, but still writes its plan, and a plan on the disk counts. A double vote also takes nodes that name both plans, and f liars. Only the second plan was run, in a test of the package.
- The worker is killed just after it wakes, between the late write and the blank. This was only read.

**Fixes to try.** For the first, have each start drop the plans that are staged and not yet stamped, also those of a commit that is under way. For both, a write that the TPM itself makes conditional, such as a counter beside the cell that each process raises as it starts and each stamp names.

**Tests.** `TestAWriteThatWasHeldUpLeavesNoStampOverACopys`, and the mutant `late-stamp-hides-a-copy`. Expected to fail: `TestAPlanThatWasHeldUpIsNotWrittenBesideACopys`.
