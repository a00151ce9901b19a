# M190: Marks on two blocks of one slot can cost a vote, beside a faulty member

**Status.** Mended for lone blocks. Open for two blocks and for a late mark, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One to f members marked the slot's block, f + 1 members' nodes did not import it by the deadline, and the rest were silent. No value got a quorum.

**Cause.** The markers could not tell whether the silent members had marked too, and decided. The others could not tell the block from a liar's invention.

**Fix.** A member marks only with f + 1 signed sightings, and the mark carries them. So the others can always vote for a marked block. See [two-steps](../decisions/two-steps.md).

**Open.** Nothing here is slashable for us.

- A proposer publishes two blocks, each gets f + 1 sightings and an honest mark, and a faulty member withholds its waiver. Of four members that one must lie, since three make only one proof.
- A liar sights the block towards one member and votes for the older head towards another. The first one's mark is held up for over an eighth of the wait, and the other commits without a SECOND. This is argued, and is the model's mixed world; no test plays it.

**Tests.** `TestALoneBlockBesideAMemberThatHasJustDiedCostsNoDuty`, `TestAMarkedBlockThatNoOtherHonestNodeEverHasLands` and `TestMarksOnTwoBlocksOfOneSlotCostNoDuty` pass.
Marked as expected to fail: `TestMarksOnTwoBlocksOfOneSlotCostNoDutyBesideADeadMember` (all `internal/core/engine`).
