# After a power cut, the files that `pool request` said it had written are empty or gone
Kind: lost data (small: a repeat writes them again), and a wrong answer
Takes: a power cut soon after the command; ext4 with default options
Breaks: B17, and N18: `novelty` says whether an earlier command has written the file (docs/automation.md)
Seen: 3 of 3 runs; control 0 of 1

After `request withdraw` the Safe's batch has 0 bytes, in a folder that looks whole. After `request exit` the folder is gone, and the repeat says `first_in_this_folder` and `"new": true` again, so a script sends the set twice. A withdrawal's repeat is rightly `repeat`, since the store has a note of it.
By the code, `request consolidate` and `izar register` share this, as do the `calls-*.json` files. Some 20 other commands, of the pool and of the operator, lost nothing to the same cut.

Cause (read): `requests.Write` (pool/requests/files.go) uses `os.WriteFile` for all but `transactions.json`, and syncs no folder after its `os.Rename`. On a repeat it also removes the old folder first.

Fix to try: `disk.Save` for each file, and `SyncDir` on `requests/` and on the pool's folder.
