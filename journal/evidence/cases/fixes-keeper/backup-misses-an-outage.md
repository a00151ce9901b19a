# `splitkey backup` still replaces the last backups that could save a key, if that key has no duties yet
Kind: lost key
Takes: a refresh before the validators are active, and two members that return from older backups. The other two back up to their usual files, as their status asks
Breaks: B17; `splitkey backup --help`, which keeps a file with an erased share "while the running operator has validators that cannot sign". It is a gap in the fix of L586
Seen: 3 of 3 runs; control 0 of 2. With `--active`, 1 of 3; control 0 of 1
v0.3.0: has it too, since it has no such guard

`pool status` says "4 of 4 validators cannot sign". The two running members show only `needs_backup`, and `backup` overwrites their files. `pool resume` then fails with "too few of its members hold a share of any generation", and `pool exit` fails too. The script holds the deposits back, in place of the chain's queue.

With `--active` all four keys attest, and one is refreshed. Five epochs after the restore, only 3 of 8 statuses said `VALIDATORS STOPPED`. The key is lost if neither member's does. Epochs of two slots may play a part in that rate.

Cause (read): `inOutage` goes by `validators_stopped`, which `assessRisk` draws from links and recent attestations. A linked peer with no share counts as healthy until `Sighting.Shuns` holds, and a key with no duties has no sighting. Sightings do not outlive a restart either. The manual's advice to keep old backups rests on the same verdict.

Fix to try: replace a file with an erased share only once 2f + 1 members have lately said that they hold the newest share. Or never replace it without a flag.
