# S578: the keeper proves a start after a short-lived copy that no peer remembers

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** The developer who fixed S577.

**How it showed.** A worker is away for under a minute, and is not killed while it hangs. A copy runs into a new epoch. Every peer that saw the copy then restarts, is out of reach or runs v0.3.0. The worker's start is proven. Only that proof was run; the double vote follows as in [S560](S560.md).

**Cause.** The worker sees just what it would see had no copy run. That start must be proven, or a worker's crash over an epoch's edge locks its committee out while the chain does not finalise.

**Fix.** None is known that keeps that promise. [S560](S560.md), [S561](S561.md) and [S577](S577.md) have narrowed it. A lease would close it: no unproven start plans for a minute. That was not built, since each reboot in an epoch's last minute would then cost the next epoch too.

**Cost.** None.

**Test.** `TestAKeeperProvesNoStartAfterACopyThatNoPeerRemembers` is marked as expected to fail.
