# L55: after a second takeover, `pool resume` carried out a stop that the first had dropped, and the shares were erased

**Status.** Fixed. It was a way round the fix of [L53](L53.md).

**Found by** [a reader of the key's life](../evidence/key-life-sixth-review.md), with a test.

**How it showed.** As in L53, but the folder then took over again, as that refusal advises. This kept the logged stop, and `pool resume` finished it with no keystore.
Its owner had seen the key in service since the first takeover, and may have destroyed the keystore. No operator had lost a file, and nobody lied.

**Cause.** A stop was held only to takeovers later than the log's last.

**Fix.** Once a pool knows of two takeovers, only `pool stop` finishes a stop that has no certificate. That command has the keystore.

**Cost.** `pool resume` and `pool apply` fail for such a key until then. With no keystore the log keeps it as stopped, and its members keep their shares. By reading, a takeover that keeps an earlier entry ends that.

**Limits.** The members did not ask for the keystore again, so a thief of the hot key could still finish any stop that their log had. That is fixed too: [L60](L60.md).

**Tests.** `TestAStopThatASecondTakeoverKeepsIsFinishedOnlyWithTheKeystore`, which failed first.

**Attacked**, with real processes. It held in a folder that had its notes. In a whole old folder it held only with `--guardian`: `pool takeover` had kept no copy of the guardian's note, so a plain `pool resume` had the shares erased.
