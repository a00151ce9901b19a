# Under Izar, a cut and a failover that lie within one epoch make leaves sign twice
Kind: security (a leanXMSS key is weakened for good)
Takes: two members that lose their network one after the other, with a failover for each; a third that is cut off for the copies' blocks; copies that stop a slot before the network returns. No epoch begins meanwhile. No reorg, and no liar. Beside a liar, one copy and one absent member would do
Breaks: P91, "no leaf of a leanXMSS key signs twice", and B15. docs/safety.md assumes it away: "An operator runs only once".
Seen: 2 of 2 runs (8 leaves in each, with accepted blocks among them); control 0 of 1

A copy needs no new epoch or period. Two slots after its start it has regained every unused leaf on the others' word, while its cut-off original still has them all. The originals come back with no start, and use the same leaves, up to 49 slots later here. No log names a twin.

Cause (read): as in cut-off-site-signs-twice-at-a-leaf. But the patch of cut-off-worker-plans-its-copys-epoch makes a start only for a silence that crosses an epoch's start, so by reading it leaves this open.

Fix to try: hold a silence to the note's rule, as a stall is held. A process that has not heard 2f of a key's members for longer than its note reaches loses that key's lane leaves, and regains them by words. Or let a member that has given a leaf's word to another process of a peer tell that peer so as it links.

Needs sites.py and izarlib.py, root and nft. About 9 minutes.
