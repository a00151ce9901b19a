# S90: `pool replace` passed an unknown takeover that it could not note

**Status.** Fixed. It came with the fix of [S76](S76.md), and no release had it.

**How it showed.** An old folder had cancelled a takeover that was finished, and its `takeovers/` could not be written. The takeover's witnesses answered. `pool replace` moved a key all the same.
That key's members had not heard of the takeover. The test runs no chain, and the other branch has not moved the key.

**Cause.** An operator's unknown log is fetched once for each reading of ours. `pool replace` asks for it first only to word its outcome, and drops the error. The gate then had no note, no error and nothing to fetch.

**Fix.** The error stays until the log is read anew.

**Cost.** None.

**Tests.** `TestAnUnknownTakeoverThatCannotBeNotedHoldsAReplacementBack`, which failed first.

**Attacked**, by reading only. Each reading of the log makes a new writer, which fetches the unknown log again, so no command loses the error.
