# S82: a stop exported a history that lay under the one that its owner had imported

**Status.** Fixed for a history with [its owner's proof](S52.md). The rest was [S83](S83.md).

**How it showed.** A second import had a history up to epoch 50. It was logged, and its certificate was lost. The failed command advises the owner to finish it, or to take the key back.
`pool stop` then exported a history from epoch 15 on. A client with only that export can conflict with what the key had signed before the import.

**Cause.** As in [S81](S81.md): the command and the members held the stop only to the certificates that they had.

**Fix.** The members' rule of S81. `pool stop` also orders nothing before the epoch of the last proved watermark.
The export is not raised in its place: it lists the slots of the pool's last epoch for Prysm, and would then list others.

**Cost.** After an interrupted import, a stop waits for that import's first epoch, as it does after a finished one.

**Tests.** `TestAStopExportsNothingUnderAHistoryThatOnlyTheLogHas`, which failed first.

**Attacked**, by reading only. The wait is for a proved watermark alone, so a thief cannot keep an owner from a stop.
By running: a stop under a history that had come back, or had no room, with the store lost, and again after a second takeover. Nothing was exported.
