# S1203: a damaged definition hid another pool's key

**Status.** Fixed. Found by a developer, by reading.

**How it showed.** Four operators whose file of another pool was cut short took an import of that pool's key. If its first committee had been down during the check, both would have signed.

**Cause.** An operator does not serve a pool whose definition it cannot read, and the check of [S564](S564.md) looked only at served pools.

**Fix.** The check fails while a definition is damaged, and names the file.

**Cost.** Such a file holds up the operator's imports until it is restored or removed.

**Test.** `TestADamagedDefinitionHidesNoOtherPoolsKey`.
