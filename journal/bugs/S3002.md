# S3002: a resumed snapshot kept leaves that its original had used

**Status.** Fixed. A snapshot that is never noticed is [S1344](S1344.md).

**Found by** a tester of the notes for leaves (a model), by reading. A second reader (a model) showed it in a unit test.

**How it showed.** A snapshot whose clocks stood still can begin a slot before it notices. Its note for that slot is one that its original never made, so its start kept a leaf that the original had used.

**Cause.** Each start kept the noted leaves, whatever had caused it.

**Fix.** `Machine.endRights` drops them after any sign of a snapshot, and after a cut. Only a plain stall keeps them.

**Cost.** A pause that stops the monotonic clock, or a step of a clock, now costs the leaves as a restart does. Beside a faulty member that is [M1160](M1160.md).

**Test.** `TestUnderIzarNoNotedLeafOutlastsASnapshotOrACut`. `TestUnderIzarAStallBesideADeadMemberCostsOnlyItsOwnSlots` passes unchanged.
