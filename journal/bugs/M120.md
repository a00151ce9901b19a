# M120: retiring the last relay stopped all hidden members

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** `pool replace` of the only operator that could be called exited 0. Two minutes later no vote landed, although that operator still ran, and the pool could reach nobody. Breaks P4 and P40 of [the promises](../evidence/promises.md).

**Cause.** A retired operator was no relay, whatever else there was.

**Fix.** It is one for those that find no other. [W110](W110.md) tells it not to stop, and tells the pool that one more failure would do.

**Cost.** While no other relay answers, a hidden operator or a command also calls the retired ones.

**Tests.** `TestARetiredOperatorRelaysIfNobodyElseCan` (`internal/lab/virtual`), which failed first.

**Attacked** afterwards, with real processes. After the only open operator was replaced, 32 of 32 votes landed over two minutes later.
