# S565: `pool discard` succeeded after a killed import whose keys would sign

**Status.** Fixed.

Case: discard-misses-killed-import

**Found by.** An outside tester, on real processes.

**How it showed.** `pool import` was killed after its switch. `pool discard` exited 0 with no warning, so the owner restarted the old client. The pool had begun to sign, and 3 of 4 were slashed.

**Cause.** The command looked only at open mandates and lost keys.

**Fix.** It fails for each import that has a switch and no certificate in the pool's store, names the keys, and advises `pool stop`. It warns of every other imported key that the pool keeps. `pool import` warns before it sends anything, since a kill leaves it no last word.

**Cost.** A script's `pool discard` fails until `pool resume` has finished such an import. The discard itself is still carried out.

**Test.** `TestAnImportThatWasKilledAfterItsSwitchOutlastsADiscard`.
