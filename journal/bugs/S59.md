# S59: a witness that restarted forgot the tellings, and so showed no snapshot

**Status.** Fixed. It came with the fix of [S21](S21.md), and was in no release.

**How it showed.** In the model, as the control `echoesForget` of `pause.go`, and then in a test. A witness told all others of a vote, and went back to a snapshot of a moment before.
The two honest others restarted with their disks, and the snapshot prepared a second entry in the same round. With a liar, that can fork the log.

**Cause.** The last telling of each witness was only in memory, on the ground that a witness catches up after its start. That mends its own vote, and not what it knew of the others'.

**Fix.** A witness saves a telling before it echoes it, in `pools/ID.KEY.told` (`logkeeper/told.go`). It passes over a saved one that is damaged, or over two minutes ahead of its clock, and logs that.

**Cost.** One small file for each other witness, which is replaced and synced for each of that witness's votes. That time was not measured. A witness whose disk is full echoes nothing, and counts as silent.

**Tests.** `TestWitnessesThatHaveRestartedStillShowASnapshot`, and `TestASavedTellingThatIsDamagedOrFromTheFutureCostsNoVote`.

**Attacked.** With the saved telling not read, the first test fails. By reading, a telling is saved before its echo, and one that shows a loss never replaces the saved one. A witness that is restored loses these files, and counts towards the bound as before.
