# W42: An immediate stop waits for the new members' second answers

**Status.** Fixed. It was a lead at `c99aaf23`.

**How it showed.** An operator that was about to erase an old share took seconds over an immediate stop.

**Cause.** `askAgain` had no context.

**Fix.** `Proved` takes the follower's context, and proves nothing once that has ended.

**Cost.** None: the erasure waits for the next start.

**Tests.** `TestAStopEndsTheWaitForSecondAnswers` (`internal/pool/coordinator`).

**Attacked**, by reading only. Nothing was found.
