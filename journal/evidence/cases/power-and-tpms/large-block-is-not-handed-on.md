# A block of over 960 KiB is never handed to a late node
Kind: other broken promise (wrong heads; small).
Takes: before Gloas, a block with no blobs of over 960 KiB, and over f members whose nodes' gossip is late
Breaks: N5. "A member whose node's gossip is late gets the block from a peer". The only exception in docs/architecture.md is a block with blobs
Seen: 4 of 4 runs, one with 1,000 KiB and three with 1,500; control 0 of 4, with 128 to 900 KiB

The votes land, but 4 of 32 have the right head, which are those of our own block's slot. Plain clients would have had 8. With 900 KiB all 32 do, also at 20 Mbit/s. The audit passes the run. Such blocks are rare on mainnet, but they are the ones whose gossip is slow.

Cause (read): `latenode.MaxBlock` is 16 pieces of 60 KiB. Only the format's field names that limit. `mostServed`, 1 MiB a slot, would then serve only one fellow.

Fix to try: raise both as far as the uplink's time allows.
