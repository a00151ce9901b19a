# C8: every start waited for every pool's log

**Status.** Fixed for the start and for the vault's lock. A pool's log still has no bound on its length.

**How it showed.** 78 KiB of a second pool's valid entries kept the links shut for 20 s.

**Cause.** `openRelays` folded all logs before the links opened, and `followLogs` folded under the vault's lock. `closeMovesTo` went over all validators for each retired id.

**Fix.** Whatever serves all pools waits 2 s for a log, and then goes on without it (`logkeeper/slowlog.go`). The reading goes on in the background, and its end counts as a change.
`followLogs` takes only a state that is in memory under the lock. A retirement goes over the validators once.

**Cost.** While its log is read for the first time, a pool's commands are refused at that operator, as they were while the links were shut.

**What is left.** Work for the slow pool itself still waits for its log, and some of that shares a goroutine with the other pools: a peer's certificates, verdicts and entries.
Duties of validators that are in service do not. A bound on the log's length would be a new rule of the log.

**Tests.** `TestAStartDoesNotWaitForAPoolsLog`, `TestALogThatIsSlowToReadHoldsUpNoOtherPool`.
