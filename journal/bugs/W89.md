# W89: a paused `pool create` wrote deposits with no warning, after a copy had written them

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A second copy of the folder finished the job, and its deposits were sent. The first command then woke, and wrote the same ones as "The new deposits". Breaks P36, by which no deposit is written twice without a warning.

**Cause.** The command that makes a key took it that nobody else could have its deposit. Any copy can, once the sharing is in the log.

**Fix.** No look can settle this, since the command can be paused just after it. So both commands say it: the first that a copy which was used meanwhile may have written the deposits too, and the second that the first may still do so.

**Cost.** One more line after each file of deposits. A shared store never had the bug: its lock ends with the paused command's session.

**Tests.** `TestAMandateTravelsToTheGuardiansAndBack` (`cmd/splitkey`) wants that line.

**Attacked**, by reading, and by seeing the new line after real top-ups. The paused `pool create` was not run again. Nothing was found.
