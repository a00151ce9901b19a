# W5: a new fee recipient never reached a committee that was away

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A committee with no witness among its members was down while the fee recipient changed. Seven epochs later its blocks still paid the old address, and `pool status` said "All is well".
An operator that was restored from its first backup said "ready", with seats that it could not serve.

**Cause.** An operator got entries only from a command, or from a peer that shares a committee with it. It never asked the witnesses, and the status did not compare the copies.

**Fix.** After each start an operator asks the witnesses, as [S1](S1.md) needs. From then on it asks one of them four times in an epoch, and leaves out those that are its peers.
`pool status` warns of `policy_lacking` while a member answers without the last change of policy. `pool policy` still succeeds while members are away, since they now fetch the change by themselves.

**Cost.** Up to four calls in an epoch from each operator, for each pool. A witness that is called every minute keeps that pool's log in memory.

**Tests.** `TestScriptAPolicyReachesACommitteeThatWasAway` and `TestScriptAnOperatorWithItsFirstBackupSaysThatItLacksShares` showed it. `TestACommitteeThatKeepsRunningGetsAPolicyThatItHasMissed` has members that never restart, and the status.

**Attacked.** By reading only, and nothing found. Tried: a witness that is only a former peer, and so is not asked. It is dialled for each minute's announcement. A lying or silent witness costs one turn.
`policy_lacking` goes by the member's own word of its log, and says nothing of a member that is silent.
