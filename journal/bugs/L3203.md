# L3203: a second folder exited or stopped a target

**Status.** Fixed. Found by an outside tester (a model). Case: second-folder-exits-a-needed-target, and second-folder-stops-a-queued-target.

**How it showed.** With no `outside.csv`, or before Heze with no certificate, the guards passed.

**Cause.** They began with what the folder knew.

**Fix.** An exit goes by [the one forecast](../decisions/one-forecast.md), which begins with the chain. A stop always asks the members for their keys, and the store for unsent registrations.

**Cost.** Each exit that is sent reads the queues, and under Heze the node's whole state.

**Test.** `TestASecondFolderKnowsOfAWrittenRegistration`, `TestNoFolderExitsAQueuedTargetOfOutsideSourcesButOnAnExplicitWord`.
