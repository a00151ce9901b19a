# L2: a planted `FILE.tmp` made `pool sign` destroy the guardian's key

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A link `mandates.json.tmp` on the stick led to `guardian.vault`, and `pool sign` wrote the mandates there. A planted file left saved exits with mode 666.

**Cause.** Every save opened `FILE.tmp` as it found it.

**Fix.** `disk`'s `Create` removes what has that name, and makes a new file with `O_EXCL`. The name stays fixed, so that a crash leaves one stale copy of a vault at most.
The file is locked until it has been renamed, so two writers cannot remove or publish each other's halves.

**Cost.** A save waits up to 30 s for another process that holds `FILE.tmp` locked, and then fails. On a file system with no locks, two writers are not kept apart.

**Tests.** `TestScriptAPlantedTemporaryFileIsNotWrittenThrough`, `TestASaveWritesThroughNothingThatWasPlanted`, `TestSavesAtOnceLeaveAWholeFile`.
`TestKillsAtEveryStepOfADKG` held the pool before a save with a pipe of that name. It now holds it at the same place with the lock.

**Attacked.** Every place that writes a file was read. One still wrote through a planted link: the `.new` file of the status port's address, at each start. It now uses `Create` too (`TestTheStatusFileIsWrittenThroughNoPlantedLink`).
By reading, a hard link, a pipe or a folder at `FILE.tmp` loses nothing. No file system without locks was at hand. There two saves of one file are as unguarded as before the fix.
