# S11: a stuck node passed the doppelganger check

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A node that had lost its peers still called itself in sync, and saw no vote. The committee then voted beside the live key. A stuck spare did it too, where the first node refuses liveness requests.

**Cause.** `Client.Liveness` did not look at the node's head.

**Fix.** "Not live" counts only from a node whose head, read before the answer, is in a later epoch. Otherwise the next node is asked. "Live" counts from every node that was asked.
An epoch that no node can speak for is not quiet. From the middle of the next epoch on, the operator logs why the check waits.

**Cost.** The check ends only once the committee's first epoch has a block, so each empty slot at its start delays the first signature. In those slots a spare is asked too, and its "live" stops the key.

**Tests.** `TestANodeThatHasNoBlockOfAnEpochDoesNotMakeItQuiet`, `TestOnlyANodeWithALaterBlockCallsAValidatorQuiet`.

**Attacked.** By reading only. The head is read before the answer, a missing index is never quiet, and a failed request yields no quiet epoch. A node that follows a minority fork, or lies, is still believed, as it was. Nothing new was found.
