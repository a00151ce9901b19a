# M200: Receipts for unread pieces cost a large block

**Status.** Open in part, and listed under the [known issues](../../docs/limits.md#known-issues).
Under Gloas, [no vote waits for a large envelope](../decisions/trailing-envelopes.md). So what is open is for blocks before Gloas, and for committees with too many members of earlier releases.

A member heeds no go-ahead while it thinks that its own copies will get through (`needsNoTrust`). Its speed counted every member's receipts.
So liars that answer pieces unread made thin uplinks seem fast. Blocks were lost although the first f + 1 leaders were honest.

**Cause.** Both forecasts of `reachesBy` could be inflated. The speed counted the f furthest streams as far as the next one, which tripled it when that one had the whole uplink.
And a liar's stream seemed to have room, so `timeForCopies` knew no limit, and the warm windows alone promised the copies in 360 ms. Mending either alone changed nothing.

**Mended.** The speed is measured only from when f members hold the bulk. Once f + 1 streams are full, the windows alone are not believed.
Of 16 draws each with 21 blobs, 7 members lost 3 at 20 Mbit/s and 1 at 50, and now lose none. `BenchmarkLargeBlocks` loses as many beside other liars as before.

**Mended later.** The draw that 4 members lost at 10 Mbit/s had another cause than we thought. The near liar completed the quorum of round changes, and the wait for the proposal went by the quorum's round trip.
So the far, honest second leader was deposed just before its proposal came. That wait now goes by the round trip to the leader, up to twice the quorum's (`tripTo`), and still ends with the turn. A mute leader that claims to be far is waited for as much longer.
Of 48 draws at 10 Mbit/s, none is lost, where 1 was. `BenchmarkLargeBlocks` loses the same 13 of 360 draws before and after.

**Open.** 4 members at 20 Mbit/s lose 1 of 32, as before this change. The members count the liar among their 2f holders, and so heed no go-ahead of the honest second leader. The liar then leads, and the fourth leader is too late.
A receipt that proved the piece was read would close that draw, and cost a hash of every piece. It cannot help while v0.3.0's receipts count, since a liar would send those. Liars that pace their false receipts can also still raise the speed; that was not run.

**Tried.** Beside f + 1 full streams, up to f streams with room count for nothing in a shortfall. The marked test then passes, but 4 members at 20 Mbit/s lose 3 of 16 draws, where they lose none today. So it was left out.

**A wrong guess: that such receipts would cure it.** They would make the liar read its pieces, which takes more of a thin uplink. We ran the marked test's story with a liar that does, and answers only padding unread. Each cell is the blocks lost in the seeds 0 to 63.

| Members, and uplinks | The liars read nothing | They read each piece |
|---|---|---|
| 4, at 20 Mbit/s | 1 | 3 |
| 4, at 10 Mbit/s | 1 | 5 |
| 7, at 20 Mbit/s | 0 | 1 |

The marked draw then lands, and more others are lost. So a hash would pass the test and leave a liar the better attack.

**Can a program cure it?** Not by receipts. What is left is [M4](M4.md)'s: a faulty member beside uplinks that are too thin for a copy in each turn, and only until Gloas.

The tests are in `internal/core/engine/blindreceipts_test.go`.
