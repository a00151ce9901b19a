# C34: any pool could fill an operator's disk and memory with its log

**Status.** Fixed for an operator that serves several pools. By reading, c99aaf23 had this too.

**How it showed.** [An attack](../evidence/cannots.md) on "another pool cannot stop the first pool's validators". A pool with witnesses of its own offered 250 mandates of 256 new keys each, in under two seconds.
The operator took them all: 6.2 MB of disk and 34 MB of memory, with no seat. Nothing would have refused more. A full disk stops the slashing store, and every start folds the log again.

**Cause.** A log had no bound, and nor had the file of its dropped entries. [C8](C8.md) had bounded only the wait.

**Fix.** An operator that serves several pools gives each a room, `pool_log_mib`, of 128 MiB by default (`logkeeper/room.go`). It counts the log and the dropped entries. Once they fill it, no entry is saved. Notices still are.
Takeovers have 4 MiB more. A full copy shows no standing, endorses no takeover and ends no hearing: it is a silent witness ([S72](S72.md)). A witness stops voting at seven eighths, so those that have voted are not silent.
The status warns of `pool_log_large` from three quarters on.

An operator's only pool has no room: it can harm only its own validators, and a bound would cost what follows.

**Cost.** A log never shrinks. By [a run of 100,000 validators](../evidence/older-figures.md), we estimate 10 MB for each generation of 40,000. So after a dozen of those, an operator of several pools must raise the setting and restart.
If over f witnesses ignore the warning, the pool can change nothing. If their logs are full, as when they add a second pool, restarts cost duties as in [M20](M20.md). A member with a full log is cleared only by its fellows. A thief of the hot key could bring that about: [M80](M80.md).
A hostile pool can still take some 700 MB of memory with the default room, by arithmetic, and 200 MB more through a takeover.

**Tests.** `TestAPoolCannotFillAnOperatorsDiskAndMemoryWithItsLog`, `TestAFullLogFollowsATakeoverWhichMakesNoRoom` and `TestAWitnessWithAFullLogIsSilent`, each seen to fail without the fix. `TestTheLogOfAnOperatorsOnlyPoolHasNoBound`.
No run has filled the default room.

**Attacked**, by its writer, by reading. In the first version every full copy was silent. So a thief of the guardian could fill the log with an admission as its last entry, and hide that for the whole delay. The second version let a full copy answer.
The notes had no bound either: [C36](C36.md).

**Attacked** by another, by running. That second version was unsafe: [S72](S72.md). The room is now in `model/clearing/room.go`. It also found [M80](M80.md).
By reading: a full member hands nothing over for a move that it lacks, so it is one that is cut off. Like that one, it goes on obeying a guardian that was replaced, and open moves that were withdrawn.
A thief of the hot key cannot keep the guardian out. A new hot key takes no room, and a takeover can name witnesses that have some.
