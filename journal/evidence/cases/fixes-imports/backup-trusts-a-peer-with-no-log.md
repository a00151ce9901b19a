# `splitkey backup` takes a peer that cannot read the pool's log for a holder, and replaces the last backups of a key
Kind: lost key; the fix L1082 is incomplete
Takes: a refresh before the validator is active. Two members are rebuilt from older backups, and their execution nodes are not up yet. The other two back up to their usual files, as their status asks
Breaks: B17; `splitkey backup --help`, which keeps a file with an erased share unless the operator "is linked to enough of those that have the new ones"
Seen: 2 of 2 runs, at 21e682ad and bf0c306b; control 0 of 1

Eight epochs after the restores, dave's status showed "3 of 3 linked", and its only warning asked for a backup. Both healthy members overwrote their files. Two shares of each generation were then left. `pool resume` failed with "too few of its members hold a share of any generation", and `pool exit` failed too.
In the control the rebuilt members have execution nodes. Both backups are then refused, and the same restores bring the key back.

Cause, by reading: `Overview.ShowsSharesAt` (internal/node/monitor/overview.go) counts each linked peer whose profile has no `LacksShares`. That flag comes from the pool's log, so it is also false at a peer that has not read the log. `mayFailUnseen` knows this case, and such a peer is not `Sound`.

Fix to try: have `ShowsSharesAt` ask for `isSound()` too, or for the peer's proof of that very sharing. An overview that is cut off at 200 peers should not count one that it lacks.
