# `splitkey backup` replaces the last backups that could save a key, while its other members are down
Kind: lost key; the fix L740 is incomplete
Takes: a refresh before the validator is active. Two members' machines die with only older backups. While they are down, the other two back up to their usual files, as their status asks
Breaks: B17; `splitkey backup --help`, which keeps a file with an erased share "while the running operator has validators that cannot sign"
Seen: 2 of 2 runs; control 0 of 2

Twenty epochs after the deaths, dave's status showed "1 of 3 linked", and asked for a backup. Both running members overwrote their files, with no word of an outage. After the restores, `pool resume` failed with "too few of its members hold a share of any generation", and `pool exit` failed too. In the control, the same restores brought the key back.
The script holds the deposit back, in place of the chain's queue. L963 is about a stopped operator; these two ran.

A member that has left is not guarded either. In one run with no script, the leaver of a move replaced its old share by a backup of 0 validators, while a staying member was rightly refused.

Cause, by reading: `Overview.MayLackAThreshold` (internal/node/monitor/overview.go) wants `validators_stopped`, no link at all, or a peer's word that it lacks shares. A key that is not on the chain raised no `validators_stopped`, and a dead peer says nothing.

Fix to try: ask for proof, and not for the lack of an alarm. Replace a file with an erased share only if 2f + 1 members are linked and have the newest, or only with a flag.
