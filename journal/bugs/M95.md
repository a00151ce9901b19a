# M95: On far links, large blocks beside bids and a faulty member can lose a Gloas proposal

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It was there at `c06a5065`.

**How it showed.** One honest node of four took a bid, and two built blocks of 1 MiB. The first leader died as the slot began. With round trips of 280 ms the block was lost.
That happened in 14 of [228 runs](M94.md), none of them with round trips of 100 ms. With no bidder, none of 66 lost it. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

Two liars of seven did the same with a false lone bid, on round trips of 180 ms and with builds of 800 ms: one of [1,512 runs](../evidence/clients-second-reading.md#the-lone-bid). That way in is newer than `943b0e31`.

**Cause.** A member shares out the turns by the size of its own block. Those with large ones gave the third leader all that was left. The bidder left that round at 2 s, to make room for a small block.
So neither round had a quorum. The dead member had signed the early reveal, so `tooFewRemain` did not take the others along.

**Tried.** A member with a small block stays with the last leader, if over f members report self-built blocks. That saved both runs with 4 members, but only 1 of 12 with 7.
It was left out: liars can make such reports, and `model/turns.pml` has no blocks of mixed sizes.

Tried too: a member with a small block shares out the turns by the size of the proposed one. The marked test still lost its block, and so then did `TestARoundThatIsLostToItsBlocksSizeCountsAsNoFaultyLeaders`.

**Lead.** Model those first. All members must end a turn at about the same time, or a member must be able to vote in a round that it has left.

**Since [warm links](../decisions/large-blocks.md)** both stories above land their blocks, because the copies come in time. The cause stands.
Of 58 runs with dead members and hops of 140 or 200 ms, 8 lose the block, where 10 did. All 8 have 7 members, and were among the 10.

**Mended: leaders that die in the slot.** Such a leader has signed the reveal, so each got the whole wait for a proposal. One that has not even asked for the round before, after a round trip's time, is now passed over at once (`hasDroppedOut`).
Of 144 runs, with 4 and 7 members, hops of 140 and 200 ms, and each number of bidders up to 2f in each turn, 8 lose the block, where 12 did. Beside dead members it is 1 of 72, where it was 3, and that one has hops of 200 ms.
The one loss at 140 ms has a further cause. Two liars' false bids and one true one outbid each self-built block, so six leaders fail before the bidder's turn.

**Mended: turns that go by a block's size.** Since [envelopes trail](../decisions/trailing-envelopes.md), every member shares out the turns alike. What is left is the false bids.
Weighed: to drop the offer of a leader that proposes nothing. That would pass the marked test, but liars that lead later would do the same harm. To waive the offers in the last round that fits would let a liar that stalls until then take the fees.

**A wrong guess: that offers with their signed bids would cure it.** A liar needs no false bid. It can report the honest bidder's true one, and the same orders lose their blocks.

**Tried: leaders that pass.** In [this patch](M95-passes.patch), a member that has seen a poorer block proposed gives up its turn before a bidder's, by a new frame. All then reach that bidder in one round change.
The patch has the sweep. Seven members have round trips of 280 ms: one takes a bid, four build, and two fall silent as the slot begins. Each cell is the blocks lost in all 105 orders of the leaders, today and with the patch.

| The faulty two | A build of 0.3 s | 1 s | 1.4 s |
|---|---|---|---|
| tell no offer | 0 and 0 | 0 and **1** | 5 and **21** |
| tell everybody the true bid | 11 and 0 | 40 and 16 | 57 and 51 |
| tell it to all but the first two members that build | 40 and 0 | 67 and 25 | 85 and 59 |

So the bug is wider than its test, and the patch narrows it. But it loses more beside two members that only die, which is the likelier fault: the turns that are given up include some that would have landed. It was left out, and no other test was run on it.

**Can a program cure it?** Only at a price, as far as we know. To waive the offers in time would land these blocks, and let a liar that leads then take the fees. We know no cure that keeps the fees, and have no proof against one.

**Tests.** `TestMixedBlocksBesideADeadMemberLandOnFarLinks` and `TestALargeBlockLandsOnFarLinksAfterAFalseLoneBid` (`internal/core/engine`). `TestMixedBlocksBesideTwoDeadMembersLandOnFarLinks` passes since far links are warmed sooner. `TestMixedBlocksBesideTwoDeadMembersLandWithRoundTripsOf400ms` passes too. Marked as expected to fail: `TestMixedBlocksBesideTwoLiarsLandOnFarLinks`.
