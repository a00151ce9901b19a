# S111: two stops at once into one file kept only one history

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** Two `pool stop` with the same `--export` both said "Import FILE into the new client". The file listed one of the two keys, so the other's client would start with no history while the pool still signed. Breaks P11, P35 and P44.

**Cause.** The file was read before the stop, and written from that copy after it. `splitkey slashing export` did the same around its question to the node.

**Fix.** Both read the file again while they hold its temporary name, which keeps other writers out (`cli.ExportHistory`).

**Cost.** None. On a file system with no locks, writers are still not kept apart.

**Tests.** `TestAnExportKeepsWhatAnotherHasWrittenMeanwhile` (`cmd/splitkey`).

**Attacked**, with real processes. Two stops at once kept both keys, 3 times in 3. `splitkey slashing export` was only read. Two `pool exit --save` at once had the same race, and lost one's exits 3 times in 3; after the mending, the second was refused each time.
