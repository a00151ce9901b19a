# W86: a refused reload closed the status port for good

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** With a full disk, a reload that changed `status_listen` said "nothing was changed". The status, the metrics and all commands to the operator stayed dead afterwards. Breaks P33.

**Cause.** The way back to the old port saved the contact file too, and failed in the same way.

**Fix.** It saves nothing. If the old port is gone, the error says so, and the next reload listens again.

**Cost.** None.

**Tests.** `TestAMoveThatCannotBeSavedLeavesTheStatusWhereItWas` (`internal/node/monitor`).

**Attacked**, with real processes. The status still answered after a reload that a full disk had refused, 3 times in 3. The loss of the old port was only read. Nothing was found.
