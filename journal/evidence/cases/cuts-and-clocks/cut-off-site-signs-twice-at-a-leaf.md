# Under Izar, a cut-off site that returns after a failover signs again at the leaves that its copies have used
Kind: security (a leanXMSS key is weakened for good: a forgery in about 2^72 hashes)
Takes: three members that lose their network; a failover for two, at any delay; copies that stop before the network returns, by any margin. No reorg, no liar, no timing
Breaks: P91, "no leaf of a leanXMSS key signs twice", and B15, "cutting off ... a node may cost time, but never a right answer". docs/safety.md assumes it away: "An operator runs only once". This is the assumption's "copies under Izar"
Seen: 2 of 2 runs (7 and 4 leaves, among them two accepted blocks at one leaf); control 0 of 1

A period begins during the cut. The copies own its leaves, and so do the originals, which have made no start. After the return, the originals sign the next blocks, envelopes and preferences at the same leaves. Nobody is slashed, and no log names a twin, so nobody learns that the key must be renewed.
Under BLS the same cut needs a reorg or a return within one slot. Here any later duty will do, for as long as the leaf lives (64 epochs).

Cause (read): `Guard.has` (slashing/notes.go) gives a process each leaf that was born after its start, however long it has heard nobody. The root is that of cut-off-worker-plans-its-copys-epoch.

That case's patch (a silence of all nodes and peers, of over three slots and across an epoch's start) should cure this script, but by reading not its three siblings here: short-cut-, rebooted-site- and site-with-a-node-signs-twice-at-a-leaf.

Needs sites.py and izarlib.py, root and nft. About 4 minutes.
