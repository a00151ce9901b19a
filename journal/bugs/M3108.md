# M3108: under Izar, a block is lost if its preferences were never signed

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by** the search for siblings of [M2702](M2702.md).

**How it showed.** As that bug: 13 of 16 blocks landed, where 14 can.

**Cause.** Under Izar, preferences are still tried in three slots only.

**Why it stays.** Each try needs a booking of the lane in the members' notes. To book every slot widens what an absent member may have signed, and so changes when it regains its leaves. That needs `model/notes` and the audit's rule first. It has not been tried.

**Cost.** That block.

**Test.** Expected to fail: `TestUnderIzarABlockLandsAfterAnOutageThatCostItsPreferences`.
