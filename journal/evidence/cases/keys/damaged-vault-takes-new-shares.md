# Members confirm new shares that they append to a vault which no longer opens, and the old shares are then erased
Kind: lost data or money
Takes: one flipped bit in `keys.vault` at two of four running members, at any time since their start, and then a resharing
Breaks: B17; P60, and the receipt's "its share is on disk" (P22)
Seen: 2 of 2 runs; control 0 of 1

Both members have current backups, so the damage alone loses nothing: the control restores them, and every key attests. No status warns of the damage.

`pool refresh` succeeds. Both members sign receipts, hand over and prove their shares from memory, and all four erase the old ones. The status then asks for a backup, and `splitkey backup` fails with "it is damaged: restore it from a backup". The running process has the only copy of the new share, and no command saves it. After that restore, two members have generation 0 and two have generation 1. `pool resume` says "too few of its members hold a share of any generation", and the validator can neither attest nor exit.

With one damaged vault, that member's confirmed share is lost in the same way.

Cause (read): `vault.Paged.Append` checks only the mark's page, the file's length and the pages that it leaves. A reader needs every earlier change, so the append is synced and unreadable. A small vault is often mended by chance, since it is written whole once it has tripled.

Fix to try: read the vault back before a receipt and before a proof that allows an erasure, and write it whole from memory if it differs. Do so on a timer too, and before a stop. Have `splitkey backup` ask a running operator to write its vault before it advises a restore.
