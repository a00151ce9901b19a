# W1860: an exit that a fallback had taken was called refused

**Status.** Fixed. Found by an outside tester. Case: exit-through-fallback-is-called-refused. It is a gap in the fix of [W625](W625.md).

**How it showed.** The first beacon node answered 429, and the fallback took the exit. `pool exit` gave `state: refused`, while the validator exited.

**Cause.** The client returned the first node's error alone, since a fallback may say yes and drop a message. A second gap was found by reading: it stops waiting for a node that had a problem, and left that node out of the error too.

**Fix.** The error names both, so it is no refusal of all nodes. The state is `unknown`, or `leaving` if the chain shows the exit by then. The words for `leaving` no longer say that an earlier exit has done it.

**Cost.** A premature exit is `unknown`, with the first node's words, beside a fallback that says yes to all or hangs.

**Test.** `TestAnExitThatAFallbackMayHaveTakenIsNotCalledRefused`.
