# T12: whoever can write the pool's store can alter its notes of deposits and erasures

**Status.** Open. No fix has been tried yet.

**How it showed.** One row in `erasures` made the status stop naming a silent former member that still had its share.
One row in `deposits` made `pool create` succeed with no deposit for a new key.
One row in `planned_here`, in a store that lacked a deposit's row, had another folder's deposit written again as a fresh one. If both files are sent, that validator gets its stake twice. No key is lost, and nothing is slashable.

**Cause.** Nobody signs these three tables, so the checks of [S4](S4.md) cannot cover them. A folder's own `deposits/` counts over the store, but says nothing of other folders.

**Lead.** A signature of the hot key on each row would stop made-up rows, but not removed ones, and would lapse with that key.
So an erasure needs the former member's own signature, in its answer to a survey. And that a deposit was written needs an entry in the log. Both change a protocol.

**Tests.** `TestAWriterOfTheStoreCannotMakeASilentFormerMemberLookErased`, `TestAWriterOfTheStoreCannotWithholdADeposit` and `TestAWriterOfTheStoreCannotHaveADepositWrittenAgain` are marked as expected to fail.
