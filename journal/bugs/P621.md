# P621: an early signal ended a `--json` command with no document

**Status.** Fixed.

Case: signal-prints-no-json

**Found by.** An outside tester.

**How it showed.** SIGTERM killed a command that waited for the shared store.

**Cause.** Signals were caught only once the folder was open, and some commands never caught them.

**Fix.** `cli.CatchSignals` covers every pool command from its start. Questions and parallel work end with the command's context.

**Cost.** None.

**Test.** `TestCommandsBesideAStoreThatIsBusyOrCrashes`, in `e2e`, on PostgreSQL.
