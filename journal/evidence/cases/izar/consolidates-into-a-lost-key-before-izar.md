# Before Izar, `pool request consolidate` moves sound stake into a registered key that is known to be lost
Kind: loss: stake under a key that can never sign
Takes: two members restored from backups that predate one key, and then a consolidation
Breaks: the fix of L800; docs/post-quantum.md, "`consolidate` also refuses a target whose members do not show that they can sign for it"
Seen: 2 of 2 runs; control 0 of 1

Three epochs before the fork, `check` says of the target "A KEY THAT THE MEMBERS HAVE LOST". Two seconds later, in the same folder, `consolidate` writes the transaction with no warning, and exits 0. Its source had a sound, registered key. After the fork 64 ETH are active under the lost key, and nothing attests.

Control: the same command just after the fork is refused, with "its members have lost its leanXMSS key".

Cause: `Chain.Consolidate` in internal/pool/requests/today.go asks `target.Standing(c.Epoch, c.Epoch >= c.Izar)`, so it ignores the leanXMSS key until the fork, although `standingAtFork` exists. By reading, a key that ends before the fork passes too, and so does a renewal with its two keys swapped: that guard also needs `c.Epoch >= c.Izar`, while the guide has renewals into a new validator happen before the fork.

Fix to try: for a target that is registered for itself, also ask `standingAtFork`.
