# Leads: the last fixes, from bf0c306b to b5f4b6a2

## Finds

| Script | Kind | State at b5f4b6a2 |
|---|---|---|
| `shareless-member-blocks-an-import` | an imported key stops signing | Fixed if the member shares another key with the rest, and else open |
| `leavers-backup-fails-for-good` | plain use fails | Fixed |

## Ran on real processes, and held

Each variant ran once. `late-sighting-is-forgotten.py` needs Go, and must be started in the repository.

| Fixes | Commit | Script, and what it showed |
|---|---|---|
| S961 | 13daf954, b5f4b6a2 | `late-sighting-is-forgotten.py`: the pool does not attest, and nobody is slashed |
| L1085 | b5f4b6a2 | `backup-trusts-a-peer-with-no-log.py`: the key is not lost |
| P1086 | 13daf954 | `leaver-refuses-a-stopped-key.py`: the next pool's key attests |
| M1000 | 13daf954 | `restored-witnesses-migrate.py`: the pool migrates, all keys attest, and none is slashed. At a8330514 it could not migrate |
| M25 | a8330514 | `resume-gives-a-share.py`: one resharing, and none on a repeat |
| M1041 | 9b40afb6 | `peer-back-on-v0.3.0-stops-plans.py`: 0 of 48 attestations are missed |
| P1221 | 9b40afb6 | `vouch-outlasts-a-restart.py`: the restart ends the vouch |
| Upgrades from v0.3.0 and v0.2.0 | 9b40afb6 | `upgrade-and-restarts.py`, also with `--v2`: the upgrades and the migration miss nothing. Beside a dead member, a crash costs a slot, and a pause of 4 s two or three |
| Two of five on v0.3.0 | a8330514, 13daf954 | `mixed-key-life.py`: create, import, refresh, move, stop and all backups succeed |
| The upgrade under Izar, W1214 | 13daf954 | `upgrade-under-izar.py`: no upgrade or move loses a block, the newcomer warns, and none of 315 leaves has two uses. Its refresh loses blocks: see below |
| The book of orders | 13daf954 | `orders-drive.py`, with operators on v0.3.0: `--draft`, `--hot-key`, and `--open --old-orders` with and without `--draft`. Earlier forms, with a dead member, ran `--discard` and `--old-orders`. No discarded key was made without a new order |
| W1246 | 13daf954 | `repeat-offers-perhaps-sent-deposits.py`: the repeat names the same files |

## Only read

The lease at an opening that cannot be folded (S544), M165's thief, M185, X1243, W1244, P1245, P1247, L1215, P1216, L1217, W1218, W1219 and L1220.
Of the book of orders, the code was read, and only a part of the diffs. Not read: the code of be45b6db, ab5efd59 and 73befdfe, most of 04d97035, and the commits after b5f4b6a2. No run had a shared store or a liar.

## Leads

- Seen once, with no control: under Izar, a refresh while two of four members ran v0.3.0 lost 5 blocks. That should be M859 in those members. The steps of the upgrade could say to put refreshes and moves off.
- Seen once: just after a healthy move under Izar, all members warned of `duty_missed`, although each block and attestation landed.
- After a revocation or a new hot key has dropped a whole batch, and a later plan has replaced its own, `pool create --batch` says that no such batch is planned. docs/automation.md says that it makes them. After a revocation, `pool plan --batch` mends that. After a new hot key, the later plan must first be discarded.
- `pool resume` with the guardian also reshared a validator that was leaving the chain.
- The JSON of `splitkey backup` does not name `FILE.old-…`. Only the text on standard error does.
- Read: a backup is kept only for erased shares that it has with a certificate, and not for one that was still pending in it.
- Read: before a migration, a witness takes an offered old log from the reader's key. That may be a new way in for a former guardian's takeover.
- Read: `requests-here/` is not among the files to back up. Without it, a set of withdrawals that was moved away goes on barring those that overlap it.
- Read: a creation whose transaction lands only after a discard should get a new order from `adoptOrders`.
