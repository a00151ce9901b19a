# M90: on a busy machine, a resharing's certificates still came after its watermark

**Status.** Fixed. It is what `putOffHandovers`, of the fix of [M1](M1.md), had left.

**How it showed.** `TestReplacingRescuesACommitteeWithAByzantineAndADeadMember` failed 2 runs of 5 on four cores that others used too. It lost 5 and 7 duties of the watermark's slot.
In the logs of one, the pool asked with about 0.9 s left. The last member handed over 86 ms before the watermark, and had its last certificate 133 ms after it.

**Cause.** The pool put the handovers off only with under half of its reserved time left. That time is at most 2/5 of an epoch, however slow the members have been.

**Fix.** It also puts them off if less is left than the steps so far have taken, and than it had reserved. The test then passed 5 runs of 5 on those cores.

**Cost.** A slow resharing takes an epoch more somewhat more often. In that test, with epochs of 4 s, it does as a rule.

**Limits.** It is an estimate. Members that slow down only in the handover itself can still cost the duties of a slot.

**Tests.** `TestHandoversThatWouldTakeAsLongAsTheSlowStepsBeforeWaitForTheNextEpoch` (`internal/pool/coordinator`).

**Attacked**, by reading only. It waits once at most, before any member is asked, and never for a stop.
