# W3211: beside a stuck node, active validators were called pending and got no saved exit

**Status.** Fixed. Found by an outside tester (a model). Case: stuck-node-leaves-exits-unsaved.

**How it showed.** `pool exit --all --save-each` saved nothing, and exited 0.

**Cause.** Each caller of `OnChain` had to remember to check the head.

**Fix.** `OnChain` goes through `PresentChain`. The second definition of a stuck node is gone.

**Cost.** After four empty slots at an epoch's start, a command that looks validators up must be tried again.

**Test.** `TestAStuckBeaconNodeHasNoValidatorCalledPending`.
