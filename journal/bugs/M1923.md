# M1923: a reload takes a dead execution node while no beacon node answers

**Status.** Fixed. Found by an outside tester. Case: reload-takes-a-dead-execution-node.

**How it shows.** On a private network, the only beacon node is down. A reload exchanges a healthy execution node for a mistyped one, and exits 0. The status then says that the pool's log is unread.

**Cause.** The fix of [M1849](M1849.md) tries the list in force with new clients, which have forgotten the chain id. Both lists fail, so the new one does not count as worse.

**Fix.** Both lists are tried with the chain id that a client in force has learnt. So a healthy new node is taken too, while no beacon node answers.

**Test.** `TestAReloadKeepsTheLastExecutionNodeWhileNoBeaconNodeAnswers`.
