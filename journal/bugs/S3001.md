# S3001: a worker that was cut off came back with no start, and signed against its copy

**Status.** Fixed, but for [S3003](S3003.md).

**Found by** outside testers (models), on real processes: cut-off-worker-plans-its-copys-epoch, quick-failback-votes-twice, and under Izar cut-off-site-signs-twice-at-a-leaf with three siblings.

**How it showed.** Three members lost their network, copies of two voted and stopped, and the network came back. After a reorg 8 of 24 validators were slashed. With a return in the slot of the copies' last vote it took no reorg, and 6 of 12 were. Under Izar any later block used a leaf again.

**Cause.** Only a stall or a missing process counted as an absence. A process that ran, or waited for its first node, kept its epoch, its slot and its leaves, however long nobody had heard it.

**Fix.** [The absence rule](../decisions/one-absence.md), which has the cost: a contact is due in each slot, and one that is overdue is a start.

**Test.** `TestNoFailoverGivesConflictingPartialsOrUsesALeafTwice`, `TestUnderIzarNoNotedLeafOutlastsASnapshotOrACut` and `model/absence`.
