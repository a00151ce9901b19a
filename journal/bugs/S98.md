# S98: an import or a takeover by an earlier release never got its note

**Status.** Fixed. These were parts of what [S28](S28.md) and [S31](S31.md) had left.

**Found by** a developer, checking what those two say that no rule can close.

**How it showed.** The tests remove the notes, as if v0.1.0 had made the import or the takeover. A command then read the log that had it. After the restores of S28 or S31, `pool import` gave the key a second committee.

**Cause.** An import was noted only as it was dealt, and a guardian's key got a takeover's note only as it signed that.

**Fix.** Each command that may write notes the lists of members that its log has for imported keys, in the folder and beside each guardian key at hand. It also puts the log's takeovers beside those keys.
That covers what another copy of the pool has dealt too, and a guardian key that has not signed the takeover.

**Cost.** In a pool with imported keys, each such command reads the notes. If one cannot be written, the command goes on without it.

**Limits.** A guardian key that is only ever used offline gets no note in this way.

**Tests.** `coordinator/latenotes_test.go`. Both failed first. They run no chain.

**Attacked**, with real processes, and nothing was found. v0.1.0 took over and imported a key. `pool status` then wrote the folder's notes, and `pool resume --guardian` the guardian's. Each of the guardian's two notes refused a second import from an old folder. Only read: two commands that write one note at once.
