# W625: an exit whose answer was lost was called refused

**Status.** Fixed.

Case: taken-exit-is-called-refused

**Found by.** An outside tester.

**How it showed.** `pool exit` gave `state: refused`, while the validator was exiting.

**Cause.** Every error counted as a refusal.

**Fix.** An exit is refused only if each node has answered with a status under 500. Otherwise its state is `unknown`.

**Cost.** A node that refuses with status 500 gets `unknown` too, with its words.

**Test.** `TestAnExitWhoseAnswerIsLostIsNotCalledRefused`, in `poolcli`.
