# W1201: the status took a stranger's void deposit for a key's own

**Status.** Fixed. Found by a developer, by reading.

**How it showed.** `pool status` said that a key had a deposit in the queue, which the chain would drop. Its owner would not send the true one.

**Cause.** It read only each entry's key.

**Fix.** It checks the signature, as the commands do ([W692](W692.md)).

**Cost.** One signature check for each of the pool's queued keys, once in a process, on all cores.

**Test.** `TestWhatWaitsIsNotCalledMissing`.
