# S21: a witness's snapshot votes again until its clocks show that it is one

**Status.** Open. It is what remains of [S7](S7.md) and [S20](S20.md). Such a witness counts among the f that may lie. By reading, c99aaf23 had this too: a witness there went by its stored ballot alone, so every snapshot could vote again.

**How it showed.** A snapshot is resumed with both clocks standing where they stood. Until its wall clock is set, it prepares a second entry in a round that lies no more than a minute past the snapshot.
A snapshot that has stood still for under 10 s, or whose clock steps by under 2 s, is not seen at all. With a liar or a second such witness, that can fork the log, and a fork can let a key be imported twice.

By reading, a restart with a clock that is behind does the same: the new floor lies under rounds in which the last process can have voted.

**Cause.** A witness goes by its own clocks alone. The duties also ask the beacon nodes' clocks.

**Fix.** None yet. A lead: have a vote wait for a fresh reading of the nodes' clocks, and take each start of `recovery.Clock` for the witness's own.
But that counts a stall of a second and one stale `Date` header ([M10](M10.md)), and each would stop the standing rule beside a dead witness. And a pool must vote before genesis, with no node.

**Cost.** None so far.

**Tests.** `TestASnapshotWhoseClocksHaveStoodStillCatchesUpAgain`, which is marked as expected to fail. It gives the witness no node, so a fix must add one to it.
