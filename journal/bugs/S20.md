# S20: a witness could lose its vote with no start, and vote again

**Status.** Fixed, but for [S21](S21.md). These are two cases that the fix of [S7](S7.md) had missed.

**How it showed.** A witness prepared two entries in one round. With a liar, that forks the log.

- An idle log leaves memory after a minute. If its notes were damaged, restored or removed meanwhile, it came back without the vote.
- A snapshot was resumed with both clocks at the true time. The duties take that stall for a start, and the witness did not.

**Cause.** Only a new process and a step of the wall clock counted as a start.

**Fix.** Two more things do: a log that is read again with another head or ballot (`noteReadAgain`), and a stall of over 10 s (`logkeeper/stalls.go`).

**Cost.** After such a stall a witness hears the others again, and beside a dead one it needs the guardian's word. An operator wakes once more in each second.

**Tests.** `TestAWitnessWhoseFilesChangeWhileItRunsCatchesUpAgain`, `TestASnapshotThatHasOnlyStoodStillCatchesUpAgain`, and a mutant for each. No real snapshot was resumed.

**Attacked.** [A second reader](../evidence/key-life-second-review.md) read both new kinds of start, and found nothing: each keeps the floor, and forgets the answers and the guardian's word.
