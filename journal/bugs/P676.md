# P676: a lost hot key stranded a job

**Status.** Fixed.

Case: lost-hot-key-strands-a-job

**Found by.** An outside tester.

**How it showed.** After `pool hot-key` for a lost `pool.vault`, each repeat failed with `ordered_elsewhere`.

**Cause.** The folder knew its own orders only from notes under the hot key's seal.

**Fix.** It also keeps them in `ordered-here.json`. The old seal stays untrusted, since that key may be stolen. [P1207](P1207.md) adds the jobs that v0.3.0 began.

**Cost.** A new file in the folder, with two digests for each key that a delegated key has ordered.

**Test.** `TestARequestOutlastsALostHotKey`.
