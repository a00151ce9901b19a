# M190: Marks on two blocks of one slot can cost a vote, beside a faulty member

**Status.** Mended for lone blocks. Open for two blocks and for a late mark, and listed under the [known issues](../../docs/limits.md#known-issues).

**How it showed.** One to f members marked the slot's block, f + 1 members' nodes did not import it by the deadline, and the rest were silent. No value got a quorum.

**Cause.** The markers could not tell whether the silent members had marked too, and decided. The others could not tell the block from a liar's invention.

**Fix.** A member marks only with f + 1 signed sightings, and the mark carries them. So the others can always vote for a marked block. See [two-steps](../decisions/two-steps.md).

**Open.** Nothing here is slashable for us.

- A proposer publishes two blocks, each gets f + 1 sightings and an honest mark, and a faulty member withholds its waiver. Of four members that one must lie, since three make only one proof.
- A liar sights the block towards one member and votes for the older head towards another. The first one's mark is held up for over an eighth of the wait, and the other commits without a SECOND.
  One member is then held by its mark and one by its COMMIT. For all that either can tell, the other is the liar and the silent member has decided. So no rule can release one of them afterwards.

**Why the late mark is not mended.** It can only be prevented: a member would send a SECOND before each COMMIT for a value with no proof, unless it has all members' first votes for that value.
That keeps agreement, since the model lets any member second at any quorum. We built it in two forms, each of three lines.

| SECONDs unless all have voted | A mark 100 to 800 ms after the wait | Cost in the engine's tests |
|---|---|---|
| never, as now | 12 of 12 votes missed | |
| in the first round | all landed, but the same lie in the second round should work as before | a hop in each empty or late slot beside a slow or dead member. Three tests land later than they allow |
| in every round | all landed | a hop in each round. `TestOnSlowLinksTheRoundsAreAsLongAsTheyNeed`, one case of `TestThreeHeadsBesideDeadMembersAreSettledOnFarLinks` and four cases of `TestTwoLyingLeadersOfSevenCannotUseUpTheSlotOnFarLinks` **miss their duties** |

The whole mend loses duties to f faulty members on far links. The bug takes f liars, a further member's outage, and a block that the other nodes lack when the wait ends.

**Tried again:** a SECOND in every round, but only after the wait for the block, and only where the farthest member's hop is under three quarters of the budget's.
The late mark then lands 4 of 4, and no test of splits or far links misses its duty. But each late or empty slot beside a dead or slow member takes a hop more.
`TestOnNearLinksASplitBesideDeadMembersEndsAfterARoundTrip` lands after 130 ms, and allows 120. That is an ordinary fault, and the bug takes f + 1, so the change was left out and the test kept.

**Tried too:** no marks at all. The votes of both marked tests land. Every far vote then takes 420 ms in place of 280, and `TestMarksSaveAFarHop` and `TestAFarVoteThatLateNodesHaveSlowedWaitsForNoLastPartial` fail on their times.
That is the only whole cure that we know. It was left out: two blocks cost their proposer a slashing, and us one slot's votes.

**Why two blocks are not mended.** The silent member may have decided on marks, if one of those that mark the other block lies. The model's control `fewerWaivers` releases without it, and breaks agreement.

**Tests.** `TestALoneBlockBesideAMemberThatHasJustDiedCostsNoDuty`, `TestAMarkedBlockThatNoOtherHonestNodeEverHasLands`, `TestAMarkThatComesJustInTimeBesideALiarCostsNoDuty` and `TestMarksOnTwoBlocksOfOneSlotCostNoDuty` pass.
Marked as expected to fail: `TestMarksOnTwoBlocksOfOneSlotCostNoDutyBesideADeadMember` and `TestALateMarkBesideALiarCostsNoDuty` (all `internal/core/engine`).

**Second reading,** by a model that wrote none of the above. No rule can release a member once it has marked, but to have no marks cures both cases. So it is curable, and left for the hop that each far vote would pay.
