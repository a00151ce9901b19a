# C34: any pool could fill an operator's disk and memory with its log

**Status.** Fixed for an operator that serves several pools. By reading, c99aaf23 had this too.

**How it showed.** [An attack](../evidence/cannots.md) on "another pool cannot stop the first pool's validators". A pool with witnesses of its own offered 250 mandates of 256 new keys each, in under two seconds.
The operator took them all: 6.2 MB of disk and 34 MB of memory, with no seat. Nothing would have refused more. A full disk stops the slashing store, and every start folds the log again.

**Cause.** A log had no bound, and nor had the file of its dropped entries. [C8](C8.md) had bounded only the wait.

**Fix.** An operator that serves several pools gives each a room, `pool_log_mib`, of 128 MiB by default (`logkeeper/room.go`). It counts the log and the dropped entries. Once they fill it, no entry is saved. Notices still are.
A full copy is a witness that is behind, which is safe as long as it hears of takeovers. So those have 4 MiB more. Beyond that it shows no standing and does not count itself as heard: it is a silent witness.
The status warns of `pool_log_large` from three quarters on.

An operator's only pool has no room: it can harm only its own validators, and a bound would cost what follows.

**Cost.** A log never shrinks. By [a run of 100,000 validators](../../docs/performance.md), we estimate 10 MB for each generation of 40,000. So after a dozen of those, an operator of several pools must raise the setting and restart.
If over f witnesses ignore the warning, the pool can change nothing. If their logs are over 4 MiB too long, as when they add a second pool, restarts cost duties as in [M20](M20.md). A thief of the hot key can fill the room: by arithmetic, in some 24 epochs if 40,000 validators have been reshared.
A hostile pool can still take some 700 MB of memory with the default room, by arithmetic, and 200 MB more through a takeover.

**Tests.** `TestAPoolCannotFillAnOperatorsDiskAndMemoryWithItsLog`, `TestAFullLogFollowsATakeoverWhichMakesNoRoom` and `TestAWitnessWithAFullLogIsSilentOnlyIfItCanFollowNoTakeover`, each seen to fail without the fix. `TestTheLogOfAnOperatorsOnlyPoolHasNoBound`.
No run has filled the default room.

**Attacked**, by its writer, by reading. In the first version every full copy was silent. So a thief of the guardian could fill the log with an admission as its last entry, and hide that for the whole delay. Now only takeovers lead to silence, and each ends all that waits.
The notes had no bound either: [C36](C36.md). A full copy, like any that is behind, follows no takeover whose guardian or witnesses it does not know. If over f witnesses are full, the log has at most one entry beyond theirs. The models have no room.
