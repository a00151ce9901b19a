# Under Izar, members that reboot and wait for their network own the leaves that their copies use meanwhile
Kind: security (a leanXMSS key is weakened for good)
Takes: a site with three members whose machines come back before its uplink does, as after a power cut; a failover for two; copies that stop before the uplink returns. No reorg, no liar, no timing
Breaks: P91, "no leaf of a leanXMSS key signs twice", and B15. docs/safety.md assumes it away: "An operator runs only once".
Seen: 2 of 2 runs (4 leaves in each, with accepted blocks among them); control 0 of 1

The originals have never heard a node or a peer since their start, and have signed nothing. Once the network is back, their start is placed where the process began, before the copies ran. So they own the period that the copies have used.

Cause (read): `Driver.Start` (driver/start.go): "the start stays where the process began, however slow the disk or the beacon node is". The patch of cut-off-worker-plans-its-copys-epoch counts a silence only from a last contact, and there is none here, so by reading it leaves this open. assumed/leads.md guessed so.

Fix to try: a start that waits over some slots for its first node or for 2f peers moves to the moment at which they are heard.

Needs sites.py and izarlib.py, root and nft. About 4 minutes.
