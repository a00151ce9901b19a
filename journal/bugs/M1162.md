# M1162: on far links, liars that vote early make members pass over an honest leader

**Status.** Open. The author of [the far rounds](../decisions/far-rounds.md) foresaw it. Case: U22.

**How it shows.** Seven members have round trips of 280 ms, two heads, and 2 s after the wait. Three honest members' nodes are 200 ms ahead, and two liars vote just as early.
The vote is missed. So it was at 100 ms. With round trips of 200 ms, or clocks 50 ms apart, every run landed.

**Cause.** The liars complete a quorum of first votes. The early members then stop waiting before the honest leader has voted, and pass it over.
Both liars lead next. That worst case has 60 ms to spare, and the early members' deadline comes sooner than that.

**Tried.** With 200 ms more for the last first votes, the marked test passes. But liars that vote 150 to 250 ms late then keep their turns and lose the vote, with no clock off. So do dead members, in `TestOnSlowLinksTheRoundsAreAsLongAsTheyNeed`.
Until its vote comes, an honest leader that is behind looks just like such a liar.

**Test.** `TestLiarsThatHurryTheTimersOfFarMembersCostNoVote`, which is expected to fail. The one miss in 3,360 that [M320](M320.md) leaves was not reproduced.
