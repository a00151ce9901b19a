# P542: a pool loses its operators if all move between two of its commands

**Status.** Fixed for a new or idle folder, if another has followed the moves and dealt shares since. Open otherwise, where no fix is possible while operators have no account. It is listed under the [known issues](../../docs/limits.md#known-issues).

Case: moved-operators-are-lost-to-the-pool

**Found by** an outside tester.

**How it showed.** Four operators changed their addresses one at a time, and all duties landed. The pool then reached none of them, and advised checking its network. A new folder reached none even after the pool's own had followed each move, and had run a refresh.

**Cause.** A move spread only between processes that run. A pool listens nowhere, and operators have no account with which to write to the chain.

**Fix.** Once over half of the lane's addresses are stale, a command that deals shares adds a [memo](P1422.md) with four present records. The finding `silent` names the remedy for the rest: one present record for `pool add`.

**What is left, and why.** Take one run in which all four move, and one in which they die. No process of the pool runs meanwhile, so its folders are the same in both. Nobody who knows of the moves can pay for a transaction, so the lane is the same. Each address that the pool knows is silent. So it can do nothing in the first run that it would not do in the second. Their duties show that they live, and not where. Graffiti could, but all four can move between two of their blocks. That takes a funded account at an operator, or a service that is always there. A name in the DNS is such a service, and a record can have one.

**Cost.** One more transaction for such a command. From then on, each dealing command reads the log's bodies once more.

**Test.** `TestAFolderThatHasMissedAllMovesLearnsThemFromTheLog`. Expected to fail: `TestAPoolFindsOperatorsThatHaveAllMovedBetweenTwoCommands`.
