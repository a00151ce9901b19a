# An interrupted sale with a far `--from-epoch`, run again, begins at once

**Promise.** P81: an interrupted command, run again, ends as one that was not interrupted.

**What happens.** By a tester's reading of 3fefb753, the repeat sees only a change of customer, and looks just `2*Lead` epochs ahead for its recipient. So the buyer gets all income from the next epoch.

**Runs.** The tester had no time to run it. It passes with the fix of L1801.
