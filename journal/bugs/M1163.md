# M1163: a first batch of handovers could cross its epoch's edge, and lose the next epoch

**Status.** Fixed. The fault tests found it under load: see [J5](J5.md). Case: U18.

**How it showed.** Handovers began a second before the edge. Some members had stored their limits and the others were too slow, so neither generation could sign.

**Cause.** A member leads a handover only while three of its measured waits fit into the epoch. With none measured, it took the wait for zero.

**Fix.** With none measured, it leads a batch of over four keys only in an epoch's first half. It puts a batch off only once, so members that are late in every epoch still hand over.

**Cost.** Such a move ends an epoch later, and the old shares sign meanwhile. Members that take over half an epoch for one handover can still lose an epoch.

**Test.** `TestAFirstBatchOfHandoversDoesNotBeginLateInAnEpoch`, `TestAFirstBatchThatIsLateInEveryEpochIsPutOffOnlyOnce`.
