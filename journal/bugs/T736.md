# T736: the test of fsync before a partial failed once, on a link's opening

**Status.** Fixed. Found by a developer. Case: K2.

**How it showed.** It saw large TLS writes before the first slot.

**Cause.** The test knows partials by their size. A trace of a whole run from its start shows that each operator writes 4,118 and about 2,665 bytes on each new link, over three seconds before the first slot. That is within 0.3 s of the moment at which the test attaches, so a link that opens late falls into its trace.

**Fix.** The test judges the writes from the first slot on. An opening can no longer count as one of the three slots with partials, either.

**Cost.** None.

**Test.** `TestFsyncCompletesBeforeThePartialIsWritten`.
