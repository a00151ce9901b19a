# L20: the proof in a stop's stale draft is still good

**Status.** Open. It was a lead at c99aaf23. By reading, it was there: that proof names only the pool, the key and the generation, so it outlasted a takeover too.

**How it showed.** An owner drafts `pool stop`, never applies it, and destroys the keystore. After a later mandate, a thief of the guardian's keys and of the hot key signs a new stop around the draft's proof, and the log takes it.
The members would then erase their shares. No delay applies.

**Cause.** A proof names the chain of mandates, the key and the generation. The log spends only a proof that it has seen. So the proof lasts until the key's next resharing, or the next takeover.

**Fix.** None yet, and none was tried in code. A proof could name its mandate's `previous_mandate`. But a dropped stop comes back with its old proof in a new mandate ([L16](L16.md)), which the log could then not verify, and a mandate can gain no field.
A lead: a second proof, for `previous_mandate`, that travels in the draft's file and in the proposal, and that only the witnesses judge.

**Cost.** None so far.

**Tests.** `TestTheProofInAStaleDraftStopsNoKey`, which is marked as expected to fail.
