# S2201: a worker that hangs as it uses its TPM hides a copy, or plans beside it

**Status.** Fixed.

**Found by** a [test of the fix](../evidence/signing-rules-test.md) for [S2200](S2200.md).

**How it showed.** On real processes with swtpm, and no finality. Three workers were frozen between a read of the TPM and the write that stamps an epoch's plans. Copies on the same machine planned the next epoch, voted, and were killed. The attesters were drawn again, and the workers woke.
Their writes arrived, the TPM proved their starts, and 24 of 64 validators were slashed. The freeze was timed by a relay on the TPM's socket. By chance it would have to fall within a few milliseconds of an epoch.

**Cause.** A TPM cannot compare before it writes, so the late write replaced the copy's stamp. The code that does so is as in v0.3.1.

**The first fix, which left two holes.** A stamp whose write ended over two seconds after the read began counted as a twin, and the cell was blanked.

- The worker hung with a plan for epoch E in its memory, before the TPM had its stamp. The older stamp proved a copy's start in E, so the copy planned E. The worker woke and saw the twin, but still wrote its plan, and a plan on the disk counts.
- The worker was killed just after it woke, between the late write and the blank.

It also cost a slow TPM its proof.

**Fix.** No rule goes by time now.

1. A TPM can write a part of a cell. So each change is two writes, with a read after each: a random claim in the cell's seven spare bytes, and then a stamp or blank that holds only under that claim. A late claim voids the stamp that is there, and the read shows the copy. A late stamp is void under the copy's claim. This is Lamport's splitter.
2. A worker that finds another's write where a stamp was never writes a plan again. It ends, and its keeper starts the next, which is not proven.

A stamp of v0.3.1 has a claim of zero, and still proves a start. v0.3.1 takes ours for the stamp of another disk, so a return to it is not proven.

| Option | Result |
|---|---|
| One claim for each process, to spare the flash | The search of `model/keeper/cell_test.go` plans an epoch twice: a late write puts back the very bytes that a third process had read. It is now a control |
| Drop the staged plans, and go on | Not built. The store's memory only merges, and the engine has seen those plans. A new worker costs a second, in a case that needs a copy on the same machine |
| **A claim for each change** | Nothing in 2,059,100 states of three processes. Five controls each plan an epoch twice |

**A flaw in that fix.** The worker ended by an ordinary stop, which near an epoch's edge waits four slots for the plans that it may never write. It now ends at once: `TestAnOvertakenWorkerEndsAtOnceAndTheNextSigns`. [The runs with swtpm](../evidence/vault-tpm-and-fellows-test.md) found that.

**Cost.** Twice the writes: two for each worker while the chain finalises, and otherwise two to six an epoch. A power cut between the two costs the next start its proof.

**Tests.** `TestAWriteThatWasHeldUpLeavesNoStampOverACopys`, `TestAPlanThatWasHeldUpIsNotWrittenBesideACopys`, and the mutants `late-stamp-hides-a-copy` and `overtaken-worker-plans`.
