# W12: a mended definition stayed refused, and `--read-only` called a sound store unusable

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** After `chmod 600` on a definition, the operator said "ready" and still refused the pool. After a crash inside a write, `pool status --read-only` advised moving `pool.db` away.

**Cause.** `Keeper.readDefinition` remembered a failed read until the file's time or size changed. SQLite cannot roll a journal back in a file that is open only for reading.

**Fix.** A file that could not be read is tried again at each scan, and the status also notices that it can be read again.
A reader that meets a crashed write rolls it back in a temporary copy. So it still changes nothing, and needs no right to write.

**Cost.** Until a command mends the store, each reading copies it to the temporary folder.

**Tests.** `TestScriptAMendedDefinitionIsServed`, `TestScriptAStoreCanBeReadAfterACrashInsideAWrite`, `TestASnapshotAfterACrashInsideAWriteIsWholeAndChangesNothing`.

**Attacked.** By reading, and nothing was found. A copy is used only if the journal is the same before and after it, and a missing temporary folder gives an error that says what to do.
