# Leads: the late fixes of leaves, imports and backups

The runs are of 21e682ad and bf0c306b. Each case below ran once. The scripts that use `client.py` need Go, and must be started in the repository.

## Ran, and held

- M859 and M860, `izar-drive.py`: all four members restarted in turn under Izar, and a refresh and a move followed. Every block and attestation landed. None of 209 leaves had two uses.
- `izar-drive.py --faults`: 20 kills, pauses, restarts and emptied stores, one member at a time. Every block and attestation landed, and none of 311 leaves had two uses. Both runs judge the signatures that reached the chain, and not the partials. Neither had a liar.
- S960, `old-import-drive.py`: after the migration a second pool could not import v0.2.0's keys. After a stop it could, and they attested.
- S961: with the old client live in the check's first two epochs, three members that had missed those did not sign while the only witness was down.
- P589, `next-pool-drive.py`: a second pool imported a stopped key at its last members, and at former ones that still served the first pool. It then moved the key. A member that was restored to before the stop got a share by a refresh, and signed beside a dead one.
- L1082: the backup was refused beside two restored members that could read the log.

## Only read

P940, S1203, W991, L963, L964, L631, L1081, P1080, P1083, M1084, M741, M943, M965, M1163 and W1164. Of S1203, M424, M1161 and M1162, only the journal's notes were read.

- After a refresh, a peer's `lacks_shares` goes by its final log. One whose execution node is stuck before the switch should mislead `splitkey backup` as one with no node does.
- `openingOf` is empty for a member whose certificate of a second import is two or more epochs late. S961's rule would then check nothing.
- An operator that has left a key can never replace its old backup, so a scheduled `splitkey backup` should exit 1 each time. L1082 gives the cost as one backup.
- `restore` takes a vault that a disk has cut anywhere after its first change. Its warning counts only the shares that later saves have moved, so it can say "less 0 shares" while all later ones are gone.
- After `--risk-slashing` over a lost pool's members' claim, that claim stays. It should count again once the new pool stops the key, and bar the next import.
- Beside peers on v0.3.0, a restarted member sends each of them a frame in every slot until the next period, which they count as malformed.

## Not tried

- Any committee with members on v0.3.0. `backup-trusts-a-peer-with-no-log.py --released` is written for one.
- A liar's false word on a leaf, a key of width 1, and two restarts at once.
- A second pool's import beside a member that was down for the whole stop: `next-pool-drive.py --down`.
