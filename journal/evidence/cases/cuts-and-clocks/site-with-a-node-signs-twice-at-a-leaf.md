# Under Izar, members that lose their peers but not their node sign again at their copies' leaves
Kind: security (a leanXMSS key is weakened for good)
Takes: three members that no peer can reach, while their beacon nodes still answer, as one on the same machine does; a failover for two; copies that stop before the links return. No reorg, no liar, no timing
Breaks: P91, "no leaf of a leanXMSS key signs twice", and B15. docs/safety.md assumes it away: "An operator runs only once".
Seen: 2 of 2 runs (9 leaves in each, with accepted blocks among them); control 0 of 1

It is cut-off-site-signs-twice-at-a-leaf with the node's port left open. To all others the three look just as dead.

Cause (read): the same. But the patch of cut-off-worker-plans-its-copys-epoch takes any node's answer for a contact, so by reading it leaves this open, and with it the usual layout, where the node runs on the operator's machine.

Fix to try: count only peers as contact, and for each committee: a copy can have signed whenever fewer than 2f of its other members were heard.

Needs sites.py and izarlib.py, root and nft. About 4 minutes.
