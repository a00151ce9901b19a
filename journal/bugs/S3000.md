# S3000: a copy that was launched within two seconds of a hang planned its original's epoch

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: quick-failover-votes-twice.

**How it showed.** Three workers hung 1.85 s before an epoch, and copies of two were launched 0.1 s later. Those voted and stopped. The keepers then proved the next workers' starts, which planned that epoch again after a reorg. 6 to 8 of 16 validators were slashed.

**Cause.** `HeldEpoch` added two seconds to the worker's last sign of life, on the assumption that no failover is quicker.

**Fix.** After an absence, the stamp proves only the epoch in which the worker was last heard. [The decision](../decisions/one-absence.md) has the cost.

**Test.** `TestNoFailoverGivesConflictingPartialsOrUsesALeafTwice`, and `TestAnAbsenceIsProvenOnlyInTheEpochInWhichTheWorkerWasLastHeard`. In `model/absence` the old rule is the control `credit`.
