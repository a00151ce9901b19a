# S110: `pool import` heeded only the last of several histories

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** With `--history fuller.json --history older.json` the command said "Imported", and the committee signed votes that the first file's vote surrounds. Breaks P1 and P43.

**Cause.** The flag took one value, and the last one won.

**Fix.** The flag can be repeated. Each key gets a watermark over all the files, and must be in one of them. `splitkey verify --deposits` had the same mistake, and now checks each file.

**Cost.** None.

**Tests.** `TestAnImportHeedsEveryHistoryThatItIsGiven` (`cmd/splitkey`).

**Attacked**, with real processes. With two histories, the committee signed only over the fuller one. `splitkey verify` passed two files that held one deposit; it [now refuses them](W81.md).
