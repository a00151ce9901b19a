# W85: an interrupted `pool init` or `pool setup` refused to go on

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** After a Ctrl-C just behind the guardian's file, the same command said that the file "may be another pool's". A little later, the pool was left with no `pool.yaml`. Breaks P35.

**Cause.** Nothing told the command's own guardian from another's. And the definition, which marks a folder as done, was not the last file written.

**Fix.** An empty file in the folder names the guardian's key while the pool is made. `pool.yaml` is written before the definition.

**Cost.** None.

**Tests.** `TestAPoolsInitThatWasInterruptedCanBeFinished` (`cmd/splitkey`).

**Attacked**, with real processes. `pool init` was killed as each of its first four files appeared, and finished each time when run again. Another pool's guardian was refused, and so was this one in another folder. `pool setup` was not run. Nothing was found.
