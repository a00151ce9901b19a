# S99: one keystore could be imported into two pools

**Status.** Fixed. It was the part of [S54](S54.md) that a rule can close.

**Found by** the second reader of S54, by reading.

**How it showed.** Two pools had no operator in common. `pool import` gave the same file to one, and then to the other. Both said "Imported", and their doppelganger checks would have run side by side.

**Cause.** Only the keystore takes part in both imports, and nothing was kept with it.

**Fix.** Before it orders anything, `pool import` writes a hidden file into the keystore's folder. Its name has the key and the pool. The command then fails if that folder has another pool's file for the key.
If that folder is full, read-only or cannot be listed, the file goes among the user's settings, where each import looks too. If that fails as well, nothing is imported. The first fix went on in silence there.
`pool stop` removes the file of each key that it has stopped.

**Cost.** After an import that dealt nothing, or a stop from another copy of the keystore, a person must remove the file before another pool takes the key. The error names it. Two commands at the same moment may both refuse.
An import needs one of the two folders to be writable, as in a container.

**Limits.** A copy of the keystore elsewhere has no note. Nor does another user or machine see one that lies among the settings. Nothing is then common to the two imports, which is S54.

**Tests.** `TestOneKeystoreIsNotImportedIntoTwoPools` and `TestAKeystoreInAFolderThatTakesNoNoteIsNotImportedIntoTwoPools`, which both failed first. No test covers the removal by `pool stop`.

**Attacked**, with real processes, and nothing new was found. Links, other spellings of the path and a renamed copy in that folder were refused. In each of 25 races exactly one pool got the key. `pool stop` removed the note, and the other pool then took the key.
On a full disk no note was written, nothing said so, and both pools took the key. That is fixed since, as above. An import that is refused leaves its note too, and another `pool stop` removed that.

**Attacked** afterwards, with real processes. A read-only or full folder, also one that was made writable later, kept the second pool out; with no home folder either, the import was refused. Of ten races none gave the key to both. `pool stop` cannot remove a note from a folder that is read-only by then, and says nothing; a keystore that is piped in counts as a copy elsewhere.
