# P584: a reload swapped the only working node for a stuck or dead one

**Status.** Fixed.

Case: reload-takes-a-dead-execution-node, reload-takes-a-stuck-node, reload-takes-a-stuck-beacon-node

**Found by.** An outside tester, on real processes.

**How it showed.** The reload succeeded with no note. Beside one dead member, the committee then landed 0 of 16 attestations.

**Cause.** A new beacon node's head was not looked at, and execution nodes got no trial.

**Fix.** A stuck beacon node counts as one that cannot serve. A new list of execution nodes needs one with a recent head, if the present list has one. A restart takes the same trial.

**Cost.** None.

**Test.** `TestAReloadKeepsTheOnlyWorkingNodeOfEachKind`.
