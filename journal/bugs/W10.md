# W10: a command said the opposite of what had happened

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A copy of the pool that had not written a validator's deposit reshared it with one member down, and said "not done" though the new shares signed.
And one operator could make any old mandate show as `WAITING`, which is the alarm for a theft.

**Cause.** `confirm` failed a job that could not also produce the missing deposit. `noteElsewhere` took any mandate that the guardian had ever signed.

**Fix.** A resharing is done with or without the deposit, and the command says which validators still lack one. `pool create` still fails without it.
So does a resharing in the folder that planned the key, if every member has a share and a second try would bring the deposit. It then says that the new shares are in force.
A mandate counts as waiting elsewhere only if it is of a kind that waits, and our log has not carried it out at once (`Log.MayWaitElsewhere`). Otherwise the status names the operator as one that may be lying.

**Cost.** None. An operator can still show a mandate that did wait, and that new witnesses voided: an honest operator that is behind says the same, and `pool cancel` ends it.

**Tests.** `refresh-fails-though-done.sh`, `TestAnOperatorCannotMakeACarriedOutMandateLookWaiting`, `TestOnlyAShorterDelayCanLookWaiting`.

**Attacked.** The fix had opened a hole. At the first mandate that "never had to wait", the pool stopped reading that operator's list. But such a delay can wait on a thief's branch, at an honest operator.
An admission behind it was then not shown, and `pool cancel --all` left it. The rest of the list is now read (`TestADelayThatNeverWaitedHereHidesNothingThatWaitsBehindIt`).
The kinds that `MayWaitElsewhere` names are those that the log makes wait.
