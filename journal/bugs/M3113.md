# M3113: a block of over 960 KiB is never handed to a late node

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by** a tester (a model), on real processes: `large-block-is-not-handed-on`.

**How it showed.** Beside three nodes with late gossip, and blocks of 1,000 or 1,500 KiB, 4 of 32 votes had the right head. With 900 KiB all had.

**Cause.** A block goes in at most 16 pieces, and a member serves 1 MiB a slot.

**Why it stays.** Both bounds guard the uplink that the votes share, and v0.4.0 drops a block of more pieces. To raise them needs measurements on slow uplinks. That has not been tried.

**Cost.** Right heads, before Gloas. From then on a block has no payload, and is small.

**Test.** Expected to fail: `TestALargeBlockIsHandedOn`.
