# While a key's newest shares are lost, `splitkey backup` overwrites the older backups that could still save it
Kind: lost data or money
Takes: two of four members lose their disks between a refresh and their next backup; the other two then back up to their usual files
Breaks: B17; P145, "keeps one with a share that the vault lacks". The manual does say to keep only the newest backup
Seen: 2 of 2 runs; control 0 of 1

Two members have generation 0 from their backups, and two have generation 1. The control restores a third member's older backup, and `pool resume` then brings the keys back.

Nothing names that way out. `pool status` advises `pool refresh` or `pool resume`, although no generation has a threshold. The two sound members warn of `needs_backup`, and not of `lacking_shares`, which is the manual's sign to keep old backups. `splitkey restore` into such a folder says that it has "all shares of this backup that are still of use". `splitkey backup` replaces the file, and the keys are gone for good.

Cause (read): `sharedb.Contents.Outdates` takes an erased share as of no more use, whether or not its successors still exist.

Fix to try: refuse to replace a backup with an erased share while over f members of that key fail. Have the finding on lost shares tell all members to keep their backups, and say which generation lacks how many shares.
