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

**Not covered.** Clocks that are behind by under a second. A word that is delayed on its way makes its peer look behind.
A wrong genesis was not covered at first, since wall clocks agree there. The frame now has the sender's too ([S1891](../bugs/S1891.md)).

**Model.** In `model/keeper`, one member that is `allBehind` beside a liar gives nothing in 121,933 states. It gives a double vote if another honest member is behind too, or under the control `fewClocks`. The model only counts clocks: the arithmetic is tested in `recovery`.

## Found plans, blocks and leaves

**Problem.** The rule above guards only a new plan. A plan on the disk, a block and a leaf went by the start slot, which our own clocks place.

**Decision.** Each peer's clock leaves us a first slot: ours if it agrees with our start, and otherwise the one that it would give as our own wall clock. A validator's first slot is the one that 2f of its other members leave.
The guard holds votes, blocks and leaves to that, and a tenure begins there. Nothing else waits, since nothing else can be slashed.

| Question | Options | Choice |
|---|---|---|
| How far may a peer be ahead for nothing? | Not at all: a peer that is a second ahead costs a slot, beside a dead member. Two seconds, at which its own node vetoes it: the window below grows by a second | One second |
| A peer of v0.3.1 whose token is lost | Its reports bound its clock only by an epoch, which would close blocks for that long. Every frame has a stamp of its sender's clock, and nothing is signed without the frames of 2f others | The stamps, once in each start |
| Which stamp? | The first frames on a link may have waited for it, and then look as far behind as we are. The model's controls `firstStamp` and `oldestStamp` sign again | The latest-looking, once a frame has come 250 ms after the first. Only a frame about its own stamp's slot counts, so that another genesis does not |

**Found on the way.** A start that is placed an epoch early also gives too low a lowest source, so the first plan that the peers allow could surround a vote. A plan, and a report, now keep to the epoch in which the peers put the start.
A word on leaves that came before the clocks was dropped, and yet counted as heard, so it would not have been asked for again. A word now counts as heard only for the lanes that it counts for.

**What is left.** A slot that began under a second, and the delay of the peer's word, before the start. A report that leaves before 2f clocks have come, and a view of the log, still go by our own clocks. So the assumption stays: such a member counts as Byzantine.

**Cost in duties.** None where the clocks come with the links. If one is lost, the member's first duty can wait for that peer's second frame. A peer that is further ahead than a second costs the slots of its lead after each of our starts, if another member is dead.

**Checks.** `model/peerclocks` holds in 63,504 states, and loses no slot in 8,928. Its 13 controls each fail.
The seeded simulation now tells clocks in every range, and its seeds from 15,000,000,000 restore a member with all clocks behind. With the guard's test taken out, 21 of the first 60 sign in an old slot. With it, none of 100 does.
