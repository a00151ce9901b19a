# C572: no signal stopped an operator whose worker hung

**Status.** Fixed.

Case: second-signal-leaves-hung-worker

**Found by.** An outside tester, on real processes.

**How it showed.** `splitkey run` still ran 30 slots after three signals.

**Cause.** The keeper only passed each signal on.

**Fix.** It kills the worker four seconds after a second signal. After one signal it does so once the worker has been silent for 15 s.

**Cost.** A worker that takes over 15 s to close its folder is killed, and leaves no stamp in its TPM.

**Test.** `TestASecondSignalEndsAHungWorker` and `TestOneSignalEndsAHungWorkerInTheEnd`.
