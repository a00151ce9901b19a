# P1420: a batch that had lost all of its keys was not found after a later plan

**Status.** Fixed. Found by a developer, by reading. No release has it.

**How it showed.** A bar dropped every key of a delegated batch, and another batch had been planned since. `pool create --batch` said that no such batch was planned.

**Cause.** A name counts as free once the log has none of its validators, and only the stored plan said otherwise.

**Fix.** A dropped mandate counts for as long as its order stands. The order notes how many records the log had before it, so that it brings back no earlier batch of the same name.

**Cost.** One optional field in `orders.cbor`.

**Test.** `TestAWhollyDroppedBatchOutlastsALaterPlan` and `TestALostPlanRevivesNoDiscardedBatchOfItsName`.
