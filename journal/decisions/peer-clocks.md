# The peers' clocks must bear a start out

**Problem.** A member that is restored with its clock and its nodes' all behind places its start too early, and owns an epoch that an earlier image has planned ([S1343](../bugs/S1343.md)). One machine that boots from an image, with its beacon node on it, is enough.

**Decision.** A plan is written only once 2f other members have told their wall clocks, and each of those puts our start no later than we have, or before the plan's epoch. Liars can only withhold their word, so f other honest members must be as far behind.
A clock is told on each new link, and after each start. A peer of v0.3.1 has its clock in the token that it sends on each link, so the rule holds beside it with nothing new.

| Evidence | Verdict |
|---|---|
| A peer's report names our present epoch | Unsound. A member that is seven slots behind shares an epoch with its peers for most of the time, and it is the very epoch that it must not plan |
| A peer's report, since our start, names an earlier epoch | Sound, and needs no new frame. But a member that hears too few peers before its start epoch ends loses the next, which the promise of duties does not allow. Not built |
| The slots of the peers' votes | They come only with duties, after the plan is needed, and they show no upper bound of a clock |
| **The peer's wall clock, kept against our monotonic clock** | Taken. It can be judged at any later time, and again at each start |

A peer that is ahead holds us back only for as long as it is ahead: its clock moves our start, and forbids nothing after that. So a word that has gone stale needs no expiry.
Proven starts need the clocks too, since their doubt epoch comes from a start that the same clocks placed. They allow a peer two seconds more, since one that is so far ahead still signs.

**Wrong guess.** The first form told a clock only once for each link and start. All fault scenarios passed, but in `scenarios/found/cut-off-then-restart.yaml` the one frame was lost, and the member never planned again: 195 of 387 duties.
Now each view of a start gets a clock in answer. A peer of v0.3.1 cannot be asked, so if its token is lost, the epoch of its reports bounds its clock. That frees the member an epoch after its start at the latest.

A second hole was found by reading: a clock could wait in the queue for a peer that was down, and reach it after its restore, when it would seem to agree. A clock that has waited for half a second is now dropped.

**Cost in duties.** None with at most f faulty members: no vote is made without 2f others, and their clocks come with their links. All 85 fault scenarios that run in virtual time pass unchanged.
A member that is cut off from its start on writes no plan meanwhile. If it then reboots in that epoch without finality, it finds none.
A peer of v0.3.1 whose clock was ahead as it linked, and was put right since, holds a member back for that lead after each of its starts, if another member is dead.

**Not covered.** Clocks that are behind by under a second. The leaves of leanXMSS, which go by the start slot. A word that is delayed on its way makes its peer look behind.
A wrong genesis was not covered at first, since wall clocks agree there. The frame now has the sender's too ([S1891](../bugs/S1891.md)).
The seeded simulation has no links' greetings, so it runs without the rule. Whole operators, in virtual time and as processes, run with it.

**Model.** In `model/keeper`, one member that is `allBehind` beside a liar gives nothing in 121,933 states. It gives a double vote if another honest member is behind too, or under the control `fewClocks`. The model only counts clocks: the arithmetic is tested in `recovery`.
