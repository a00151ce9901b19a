# S425: the keeper proved a hung worker after its operator had run elsewhere

**Status.** Fixed for hangs of over a minute. For shorter ones see [S560](S560.md), [S577](S577.md) and [S578](S578.md).

**How it shows.** A worker hangs. A person takes it for dead, runs the operator elsewhere, and stops it there. The worker wakes, or is killed, and its keeper proves a disk that lacks the other process's plans. With no keeper, that stall was a safe start.

| Option | Verdict |
|---|---|
| Forget at every stall | Exact. But a stall of a second over an epoch's edge, when the load peaks, would again lock a member out without finality |
| Ask the peers whether they saw another process | The other process needs 2f peers, of which f may lie. So it takes 2f + 1 answers, all three in a committee of four, from peers that have not restarted |
| **Chosen:** forget after a minute | To slip through, the hang must be noticed, and the other process started, passed by its peers, taken over an epoch's edge and stopped, all within that minute |

The model needs no change: a blank keeper only allows less, and its control `outlivesStop` is this fault. A keeper with no worker keeps its stamp for any time, since a fleet's crashing workers may wait hours for a fix.

**Tests.** `TestAKeeperProvesNoStartAfterALongHang`, and two cases of `TestTheKeeperForgetsAtEachSignOfASnapshot`.
