# M426: one liar's report of a twin spoilt the proof of a worker that waited for its node

**Status.** Fixed.

**The fix.** Any peer's report still moves the start. The stamp goes only once more than f members of one committee report the twin, as it does for a running worker. Until the engine runs, the committees come from the vault.

**Test.** `TestOnlyMoreThanFTwinReportsSpoilTheProofOfAWaitingWorker`.
