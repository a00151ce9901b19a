# M1162: on far links, liars that vote early make members pass over an honest leader

**Status.** The leader is no longer passed over. Open where both liars lead first. The author of [the far rounds](../decisions/far-rounds.md) foresaw it. Case: U22.

**How it shows.** Seven members have round trips of 280 ms, two heads, and 2 s after the wait. Three honest members' nodes are 200 ms ahead, and two liars vote just as early.
The vote is missed. So it was at 100 ms. With round trips of 200 ms, or clocks 50 ms apart, every run landed.

**Cause.** The liars complete a quorum of first votes. The early members then stop waiting before the honest leader has voted, and pass it over.
Both liars lead next. That worst case has 60 ms to spare, and the early members' deadline comes sooner than that.

**Tried.** With 200 ms more for the last first votes, the marked test passes. But liars that vote 150 to 250 ms late then keep their turns and lose the vote, with no clock off. So do dead members, in `TestOnSlowLinksTheRoundsAreAsLongAsTheyNeed`.
Until its vote comes, an honest leader that is behind looks just like such a liar.

**Mended.** Nobody waits longer. But a leader keeps its turn if the stamps of its earlier frames show a clock so far behind that its first vote cannot be here yet (`nameSlow`).
A liar that feigns such a clock keeps only the turn that a first vote would have got it. A dead member with such a clock costs a short round, where it cost none.

| Misses in 62 orders of the leaders, at 280 ms | 50 ms apart | 100 | 200 | 400 |
|---|---|---|---|---|
| before | 0 | 3 | 7 | 7 |
| a first form, only for peers whose round trip is measured | 0 | 4 | 13 | 15 |
| as landed | 0 | 0 | 4 | 4 |

In the first form one member passed the leader over and the others did not, so no round had a quorum. With round trips of 200 ms none is missed, before or after.
Tried too: a leader that is behind f + 1 clocks shortens its wait for reports by as much. It changed no run, and was left out.

**What is left.** In all 8 misses both liars lead first. The members that are behind leave the first round a hop after the others, which takes 140 ms of the 60 that are to spare. The liars' rounds are already as short as an honest leader's can be.

**Tests.** `TestLiarsThatHurryTheTimersOfFarMembersCostNoVote`. Expected to fail: `TestTwoLiarsThatLeadFirstCostFarMembersWithClocksApartNoVote`. The one miss in 3,360 that [M320](M320.md) leaves was not reproduced.

**Second reading,** by a model that wrote none of the above. What is left is a matter of 80 ms in our rounds, and nothing shows that no protocol fits. It is curable in principle, and left: it takes both liars in the lead, two heads, far links and clocks 200 ms apart.
