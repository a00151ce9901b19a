# After a proven start, the peers' clocks no longer raise a restored member's lowest source, and it surrounds its own vote
Kind: slashing
Takes: two members that come back from old disks 4 s into an epoch, on machines whose clock and node are 6 s behind; a crash of their workers later in that epoch; a reorg that lowers the source by one epoch. No liar. Beside a liar, one such member would do
Breaks: rule 9 of core/recovery/doc.go (the peers' clocks "raise the lowest source"), and so N4 and B10. docs/safety.md also says that such a member counts as Byzantine. It is not in S1343's listed remainder
Seen: 2 of 2 runs (4 of 8 validators slashed for a surround vote); control 0 of 2. An earlier form, which reconnected the fourth member in time to sign the first vote, slashed in 1 of 2

It is proven-restart-forgets-the-peers-clocks with a wider window: by reading, any lag at which the member can still sign, which is up to 8 s. With no crash, the two rightly refuse the lower source.

Cause (read): the first start stamps a doubt epoch that is one too early. The proven start takes its lowest source from that (`countsAsStartedIn`). `sourceByPeers` (recovery/peerclocks.go) raises it only if the peers put the *present* start in a later epoch than we do, and this time they agree.

Fix to try: that of the sibling, raising the stamp's doubt epoch. To drop the 2 s that `leavesUs` allows a proven start would, by reading, cure only the sibling.

The programs are unchanged: wallclock.c is preloaded, and shifts only their wall clock. Needs lib.py, clocks.py, gcc, root and nft. About 4 minutes.
