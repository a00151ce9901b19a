# C18: any number of mandates could wait, and over 65,536 would make a log's notes unreadable

**Status.** Fixed. It was a lead at c99aaf23.

**How it showed.** By reading: each mandate that waits for the delay has a hold in the notes, a cancelled one too, and no reader takes a list of over 65,536. A thief of the guardian's keys and the hot key could so end the pool's log at every operator.
The test shows only that a witness prepared one more where 4,096 waited.

**Cause.** Nothing bounded the mandates that wait.

**Fix.** A witness prepares no further one while 4,096 wait.

**Cost.** After that many cancelled mandates, an admission or a new guardian first takes a takeover, which ends them all. It is the witnesses' rule, so that old logs fold as before: a pool whose witnesses lie can still spoil its own log.

**Tests.** `TestTheWitnessesLetOnlySoManyMandatesWait`, and a mutant.

**Attacked.** By reading only. The bound is not in the fold, so no stored log is refused. Each mandate that waits takes the guardian's quorum, so a thief of the hot key alone can add none. A change of witnesses does not wait, and ends them all.
