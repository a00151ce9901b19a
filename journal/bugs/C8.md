# C8: every start waited for every pool's log

**Status.** Open in part. It is fixed for the start, and no log is folded under the vault's lock. A pool's log still has no bound on its length, and other pools' entries can wait for it.

**How it showed.** 78 KiB of a second pool's valid entries kept the links shut for 20 s.

**Cause.** `openRelays` folded all logs before the links opened, and `followLogs` folded under the vault's lock. `closeMovesTo` went over all validators for each retired id.

**Fix.** Whatever serves all pools waits 2 s for a log, and then goes on without it (`logkeeper/slowlog.go`). The reading goes on in the background, and its end counts as a change.
`followLogs` takes only a state that is in memory under the lock. A retirement goes over the validators once.

**Cost.** While its log is read for the first time, a pool's commands are refused at that operator, as they were while the links were shut.

**What is left.** Work for the slow pool itself still waits for its log, and some of that shares a goroutine with the other pools: a peer's certificates, verdicts and entries.
Duties of validators that are in service do not. A bound on the log's length would be a new rule of the log.

**Tests.** `TestAStartDoesNotWaitForAPoolsLog`, `TestALogThatIsSlowToReadHoldsUpNoOtherPool`. `TestAPeersEntriesWaitForNoOtherPoolsLog` shows what is left, and is marked as expected to fail.

**Attacked.** [A fresh reader](../evidence/key-life-review.md) read each caller of `brief`, `StateSoon` and `StateInMemory`. None takes an unread log for an empty one: each refuses, waits or skips.
Certificates and the clearing wait for the log itself. The end of a doppelganger check and the erasure of freed keys can still hold the vault's lock for 2 s for each slow pool.
