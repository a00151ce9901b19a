# M1843: a restart took any deadline until a beacon node had answered

**Status.** Fixed. Found by a developer who read the restart's checks.

**How it showed.** By the code: a worker that had started with its nodes down took `deadline: 40s`, which the next one refuses once a node answers. A restart also took a `record.json` that had lost its chain spec.

**Cause.** The deadline was held against the chain that a node had confirmed.

**Fix.** It is held against the record's chain spec, as in an upgrade, and a lost one is refused.

**Cost.** None.

**Test.** `TestARestartGoesByTheRecordsChainSpec`.
