# W1920: the status says "ready" of a folder that has lost its pool's definition

**Status.** Fixed. Found by CI.

**How it showed.** `TestEachFaultShowsInEachView` failed after the fix of [S1513](S1513.md): `doctor` failed for a lost definition, while the status and `/readyz` said ready.
A start warned of `uncleared` only until it had adopted other members' plans. A worker that lost the file as it ran said nothing.

**Cause.** Only `doctor` and `restart` looked for the definitions of the shares' pools.

**Fix.** The status has the problem `definition_lost`, and `doctor` repeats it, or finds it itself beside a stopped operator.
To lower the doctor's verdict to a warning would have passed the test too, and left the status silent.

**Cost.** Such an operator is not ready until `splitkey serve`. While a pool with shares is lost or stopped, each status verifies the folder's definitions.

**Test.** Two rows of `TestEachFaultShowsInEachView`: "a start with no log of the pool" and "a definition that is lost while it runs".
