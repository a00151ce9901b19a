# W119: a resharing hid that a history came too late

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** A key had voted for two epochs, and was refreshed. An import with a history that reached into those epochs exited 0. Without the refresh it failed, and said to stop the other client. Breaks P61 of [the promises](../evidence/promises.md). Nothing more was signed under that history.

**Cause.** The history was held against the newest certificate, whose watermark covers all of the past.

**Fix.** It is held against the import's own certificates too.

**Cost.** None. A folder that has no certificate of the import cannot tell.

**Tests.** `TestAResharingDoesNotHideThatAHistoryCameTooLate` (`internal/pool/coordinator`), which failed first.

**Attacked** afterwards, with real processes. The finder's case, run once again, fails with the warning. Nothing else was tried.
