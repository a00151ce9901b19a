# M724: idle connections to the status port used up an operator's files

**Status.** Fixed. Found by an outside tester. Case: status-port-uses-up-files.

**How it showed.** With 1,100 connections held, an operator could not link to a restarted peer, and 0 of 40 attestations landed.

**Cause.** The process that signs accepted any number of connections.

**Fix.** Past 64, the host with the most loses its oldest: see [the decision](../decisions/port-limits.md).

**Cost.** A reader's idle connection may be closed during a flood.

**Test.** `TestTheStatusPortAndThePoolsPortKeepToTheirLimits` and `TestAStrangerTakesOnlyTheOldestStrangersPlace`.
