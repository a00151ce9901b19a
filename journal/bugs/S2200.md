# S2200: a worker that woke and stopped put its stale stamp in a TPM that a copy had left blank

**Status.** Fixed. [S2201](S2201.md) is what the fix left.

**Found by** a [test of the rule on absences](../evidence/signing-rules-test.md), first by reading.

**How it showed.** On real processes with swtpm. Three workers were frozen as they closed their folders. Copies on the same machine planned the next epoch, voted, and were killed. The workers then ended. The TPM proved all three of their next starts, and they planned that epoch again.
No vote was doubled in that run, probably since the lab's nodes went on listing the slots that were past. In a second run one start of three was proven: the freeze is a race.

**Cause.** While the chain finalises, the TPM is blank before and after each plan, so the copy left no trace there. A stop stamps the TPM, and did not ask whether the worker had been away. v0.3.1 has the same code.

**Fix.** Each worker has a random blank of its own, so a copy's first plan changes the cell: see [absence](../decisions/absence.md).

**Test.** `TestATPMProvesNoDiskThatLacksATwinsPlan`.
