# L691: a batch's repeat made validators that had been discarded

**Status.** Fixed.

Case: discarded-batch-is-ordered-again

**Found by.** A tester.

**How it showed.** After a bar and `pool discard`, `pool create --batch` made the four discarded keys, with new deposits. It was in no release.

**Cause.** The fix of [W672](W672.md) orders again what the log has dropped. A discard of such keys takes no mandate, and left no trace.

**Fix.** A discard ends their order in the [book of orders](../decisions/standing-orders.md).

**Cost.** With the guardian, one record, which tells the other folders.

**Test.** `TestADiscardGivesUpWhatABarHasDropped`, `TestAGuardiansDiscardOfDroppedKeysBindsEveryFolder`, `TestNoOldCopyOfTheOrdersUndoesADiscard`.
