# Renewing a target silently drops its stopped sources, which the fork then exits
Kind: wrong answer; another owner's stake is exited and held for 2,048 epochs
Takes: plain use: a stop of a registered source, and later a renewal of its target
Breaks: the fix of P810; docs/post-quantum.md, "A source that you have stopped stays registered, so its stake still goes to its target" and "The same file passes the old target's sources on"
Seen: 2 of 2 runs; control 0 of 1

An imported source is registered and then stopped. `pool request consolidate` of its target into a new, registered target writes one transaction, and does not mention the source. `check` exits 0. The fork exits the source with its 32 ETH.

Control: without the stop, the file passes the source on, and its stake crosses.

Cause: `sourcesOf` in internal/pool/requests/today.go takes only registrations of validators in `c.Stakes`. A stopped one is in `c.Others`. By reading, `pool request exit` of the target passes for the same reason.

Fix to try: count every source with the target's withdrawal address, or at least name it.
