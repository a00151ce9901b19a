# After a failed move, three operators outside the committee hold the key, and `pool status` says that all is erased
Kind: wrong answer
Takes: a move to four new members, of which one has a full disk; then `pool discard`
Breaks: P60, "`pool status` lists who has not confirmed that"
Seen: 2 of 2 runs; control 0 of 1

The other three newcomers have stored their shares, which are a threshold. The failure names only the fourth. `pool discard` says "Gave up what was planned", and `pool status` says "all have confirmed that their old shares are erased" and "All is well".

The three keep the shares for 15 epochs, and meanwhile warn of `needs_backup`. Any three backups made then are the key for ever. The log's line on dropping those shares, unlike that on an erasure, does not ask to destroy older backups. The owner is never told, and so cannot count them when deciding whether to exit.

Cause (read): `survey.Key.Unerased` looks only at members of logged generations. The pool forgets the receipts of an attempt that gets no switch, and does not survey those operators.

Fix to try: keep those receipts, name their signers in the failure, and list them until each says that it has dropped its share. Ask for older backups to be destroyed when a pending share is dropped.
