# W1500: the pool's page did not say that it could not read the store

**Status.** Fixed. Found by a developer, who gave `pool serve` its row in the table of commands and faults.

**How it showed.** With its PostgreSQL down, `pool serve` showed that nothing was planned. No finding, metric or log line named the store until the service ended.

**Cause.** A command names what it could not read as it ends, and the page is read before that.

**Fix.** The finding `store_unread`, which raises `SplitkeyPoolNeedsALook`. While it lasts, the service tries the store in each slot.

**Cost.** None.

**Test.** The row `serve` of `TestEveryCommandMeetsEveryTrouble`, with the store down.
