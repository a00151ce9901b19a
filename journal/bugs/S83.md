# S83: in a pool that logs no proofs, a resharing or a stop can start under a history that only the log has

**Status.** Open. It is what the fixes of [S81](S81.md) and [S82](S82.md) have left.

**How it showed.** As in S82, with one operator on an earlier build, so that the second import had no proof. By reading, S81's cases are the same.
It takes a history that is still ahead of the chain at the resharing or the stop, and no certificate of it at the members or in the store.

**Cause.** Without a proof, the log cannot tell that watermark from one that a thief of the hot key has logged ([M56](M56.md)).

**Lead.** Let each such watermark count, as `pool import` does. A thief could then hold up every resharing and stop of an imported key for nine days, and those are the two ways out of M56. So that was not tried.
`pool stop` could refuse unless its owner overrules the watermark with a flag.

**Tests.** Marked as expected to fail: `TestAStopExportsNothingUnderAHistoryThatHasNoProof`.
