# M1901: a stopped import that was cut off holds up another pool's for 16 epochs

**Status.** Fixed. Members on v0.3.1 still wait.

**Found by.** A reader of the [changed tests](../evidence/changed-tests.md#checks-that-had-stayed-weaker-at-v030). `TestTheAdviceOnAnotherPoolsPendingShareLeadsToAnImport` had come to allow the wait, with no mark.

**How it shows.** An import is cut off after two of four members have stored their shares. The owner runs `pool stop`, and imports the key into another pool with the same members. Those two refuse until their pending shares have expired. The error says so, and nothing is lost but the key's duties meanwhile.

**Cause.** A member keeps a pending share until its switch can no longer land, and takes no second pool's share of that key beside it.

**Fix.** A first import's pending share has its last chance in the epoch of the stop that takes its generation. It then goes as an expired one does: once the final log reaches past that epoch, and 2f other members have the same word.
`model/chainlog` holds in 182,394 states. Its control `dropsAtHead`, which heeds a stop that is not final, strands the key.

**Cost.** None. Only the whole key proves that stop, so its owner has the key that the share is of.

**Tests.** `TestAStoppedImportThatWasCutOffHoldsUpNoOtherPool`, and `TestAnImportsPendingShareIsDroppedOnceItsStopIsFinal` with the mutant `pending-share-dropped-at-the-head`.
