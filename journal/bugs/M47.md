# M47: after a takeover, a command that moves several keys can crash

**Status.** Fixed. It came with the fix of [S18](S18.md), and no release had it.

**How it showed.** In [the sixth check](../evidence/sixth-check.md), `pool move --all` died with "concurrent map writes" while the former witnesses were unheard.

**Cause.** The members' answers about different keys are read in parallel, and the gate wrote each into one map.

**Fix.** Each move has its own count, and the map is filled afterwards.

**Cost.** None.

**Tests.** `TestTheGateWeighsTheEvidenceForManyKeysAtOnce`. It gives each key a goroutine, with nothing to order them. So without the fix `make race` fails, although it has one processor.

**Attacked.** With a write to that map planted again, the test fails under the race detector on one processor. Nothing else was tried.
