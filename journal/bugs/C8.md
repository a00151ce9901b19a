# C8: every start waited for every pool's log

**Status.** Fixed. A pool's log can still take one core, and delay that pool's own work. Its length was [C34](C34.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** 78 KiB of a second pool's valid entries kept the links shut for 20 s.

**Cause.** `openRelays` folded all logs before the links opened, and `followLogs` folded under the vault's lock. `closeMovesTo` went over all validators for each retired id.

**Fix.** Whatever serves all pools waits 2 s for a log, and then goes on without it (`logkeeper/slowlog.go`). The reading goes on in the background, and its end counts as a change.
`followLogs` takes only a state that is in memory under the lock. A retirement goes over the validators once.
Each pool has its own goroutine for the peers' frames that need its log (`logkeeper/chores.go`), and one for catching up. The key manager's loop, which has the peers' certificates and verdicts, waits 2 s for a log too.

**Cost.** While its log is read for the first time, a pool's commands are refused at that operator, as they were while the links were shut.
A peer's certificate whose log takes over 2 s to read counts as one that the log does not back yet: the old share stops, and the certificate is asked for again.

**Tests.** `TestAStartDoesNotWaitForAPoolsLog`, `TestALogThatIsSlowToReadHoldsUpNoOtherPool`. `TestAPeersEntriesWaitForNoOtherPoolsLog`, `TestAPeersCertificateWaitsOnlyAMomentForItsLog`.

**Attacked.** [A fresh reader](../evidence/key-life-review.md) read each caller of `brief`, `StateSoon` and `StateInMemory`. None takes an unread log for an empty one: each refuses, waits or skips.
The clearing waits for the log itself. The end of a doppelganger check and the erasure of freed keys can still hold the vault's lock for 2 s for each slow pool.
The goroutines of each pool were read by another, and `logkeeper`'s tests were run under the race detector.
