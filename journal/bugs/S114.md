# S114: after two takeovers, a thief of the hot key could finish a logged move beside a branch that had given its key to others

**Status.** Fixed. It was what the fixes of [S100](S100.md) and [S113](S113.md) had left.

**Found by** the developer of S100, by reading. [A reviewer](../evidence/key-life-seventh-review.md) showed it with a test.

**How it showed.** As in S100: a logged move, a takeover that drops it unseen, a second list, former members back from old disks, and a second takeover that keeps the move, or after which it comes back.
The commands refused to finish it. A thief logged a new watermark and asked the members, and the key had two committees.

**Cause.** The evidence, and `--risk-slashing`, are the command's business. A member could not tell a command that has passed the gate from a thief.

**Fix.** Rule 15 of the key manager. A member that is not cleared, and has not handed over already, does so only for a generation that the guardian has ordered since the last takeover (`poollog/ordered.go`).
The mandate that brings a dropped sharing back does not count, since it takes no evidence.

- If a member refuses for that reason, a command that has passed the gate has the guardian order the same generation again, and withdraw that move at once (`coordinator/orderagain.go`). So nothing is dealt, and the former members need no shares.
- Any other mandate for an unfinished generation would serve a thief as well. So S100's evidence is now also asked for before such a mandate is drafted.

Both are mandates that every release reads, so no format changes. `THIEF_IS_A_COMMAND` and `ORDER_BEFORE_GATE` of `unfinished.pml` find the bug.

**Tried first.** Holding every request to S113's rule. Then `--risk-slashing` finished nothing, and each restart beside a kept resharing needed a vouch.

**Cost.** A member cannot tell one takeover from two. So after any takeover, an unfinished resharing takes the guardian if too few of its former members are cleared, and the mender cannot finish it.
With an offline guardian, the command writes a draft, and the key waits for that. The withdrawal also closes any other move of that key that is open.

**Limits.** A member of an earlier release does not have the rule. A folder that knows nothing of the first takeover asks for no evidence before the mandate: that is [S31](S31.md).

**Tests.** `coordinator/thiefbesiderival_test.go`, whose tests fail without the fix, `orderagain_test.go`, and one mutant. They show the two certificates, and run no chain.

**Attacked** afterwards, with real processes. A move was logged with no handover, and a takeover followed, in six runs: witnesses alive or dead, an offline guardian, a takeover by the earlier release, and two takeovers. In the four runs that first went without the guardian, uncleared members refused, and in all six the move finished once it was ordered again; after two takeovers beside unheard witnesses that took `--risk-slashing`. No patched thief was run, and `pool sign` shows that order as "0 new members", although it completes a move.
