# A running operator does not mend a vault that is empty, has lost its first pages or has a second name, and `restart` drops the only good copy
Kind: lost shares
Takes: a disk fault under a running operator, and then `splitkey restart`
Breaks: CHANGELOG.md, "A running operator mends a damaged vault from memory"; P33; B17 for shares since the last backup. It is a gap in the fixes of L581 and P570
Seen: 2 of 2 runs, 1 of 1 with `--empty`, and 1 of 1 with `--linked`; control 0 of 1
v0.3.0: has it too, since it mends nothing

The first 8 KiB of `keys.vault` turn to zeros. For 30 s the vault is not mended, and the status has no word of it. The restart is accepted, and each new worker dies with "it does not begin as a vault does". The identity and shares were whole in the old worker's memory. The same damage 8 KiB further on is mended.

Cause (read): `Paged.Damaged` takes a file for another vault unless its header page or its mark is as saved. It also returns false whenever `Edit` fails, as it does for a file with a second name. `checkFiles` looks only at the file's presence, kind and mode.

Fix to try: count a file as another vault only if it opens as one. Read back through a read-only handle. Have `restart` refuse, and the status warn, while the file neither reads back nor opens.
