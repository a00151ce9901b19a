# C8: Every start waits for every pool's log, which a second pool can make as slow as it likes

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Every start waits for every pool's log, which a second pool can make as slow as it likes. 78 KiB of valid entries cost 20 s. Breaks P66 of [the promises](../evidence/promises.md).

**Cause.** `openRelays` folds all logs before the links open, and `closeMovesTo` is quadratic. `followLogs` also folds under the vault's lock.

**Lead.** Fold in the background and outside that lock, and bound each pool's log.

**Tests.** Marked as expected to fail: `TestAStartDoesNotWaitForAPoolsLog` (`internal/node/operator`).
