# M1923: a reload takes a dead execution node while no beacon node answers

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). Found by an outside tester. Case: reload-takes-a-dead-execution-node.

**How it shows.** On a private network, the only beacon node is down. A reload exchanges a healthy execution node for a mistyped one, and exits 0. The status then says that the pool's log is unread.

**Cause.** The fix of [M1849](M1849.md) tries the list in force with new clients, which have forgotten the chain id. Both lists fail, so the new one does not count as worse.

**Not tried,** for want of time: `Anew` could keep a chain id that the client has learnt. We kept that fix, since without it a right reload is refused, while this takes a wrong one and shows in the status.

**Test.** Expected to fail: `TestAReloadKeepsTheLastExecutionNodeWhileNoBeaconNodeAnswers`.
