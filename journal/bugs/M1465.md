# M1465: an upgrade's restart ended a healthy worker for a program that refuses its settings

**Status.** Fixed. Found by an outside tester. Case: upgrade-restart-ends-a-healthy-worker.

**How it showed.** With a `---` in config.yaml, the worker of v0.3.0 stopped, and each new one exited.

**Cause.** Only the running worker read the file, by its own release's rules.

**Fix.** `splitkey restart` parses the file before it asks. [M1541](M1541.md) has the rest.

**Cost.** None.

**Test.** `TestARestartReadsTheSettingsBeforeItAsksAWorker`.
