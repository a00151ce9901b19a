# L8: a running refresh carries out a stop that raced it

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Another copy of the pool applied a stop during a refresh's first attempt. The second attempt carried the stop out, said "1 done", and exported no history.

**Cause.** A job took any open move of its generation for its own, and any sharing of that generation for its result.

**Fix.** A job knows whether it is a stop. It neither deals nor finishes a move of the other kind, and fails with "another copy of the pool has withdrawn its mandate, or given it another".

**Cost.** None.

**Tests.** `TestARunningRefreshDoesNotCarryOutAStop`, `TestARefreshDoesNotCountARivalsStopAsDone`.

**Attacked.** By reading only. Each job that deals takes its kind from the move, and a finishing job is no stop, so it fails on a rival's stop. Nothing was found.
