# Leads: the operator's fixes, at fc6e0319 and adc07336

The scripts need root and `unshare`. `$SPLITKEY_BIN` names the programs, and `$SPLITKEY_V030_BIN` those of v0.3.0.

## Seen, with no script of their own

- A second reboot within a move's wait begins the 90 seconds anew: the first vote came 118 s after the move (`move-drive.py`). The status says "within 90 seconds".
- With a stopped pool's definition restored, `restore` says "It serves no pool: run `splitkey serve` for each", which would undo the stop (`backup-drive.py`).

## Only read

- If a stopped definition is lost or damaged, and the earlier backup dates from before the stop, the new backup has the pool as served.
- `movedAt` is the mover's wall clock. A new machine whose clock is set forward after its first link makes peers forget the move early.
- After over three empty slots no node has a recent head, so `trails` is false, and a stuck fallback can outrun a slow first node again.
- Once a stuck fallback has answered, `hedgedUnless` asks no further node, so a hung first node is awaited beside a third that was only overtaken.
- A cut copy of a rewrite that changes a leanXMSS key restores without that key, and `--json` counts no lost share.

## Held

| Script | What |
|---|---|
| `upgrade-drive.py` | 52 upgrades: 13 conditions of nodes, flags and variables, with each release as the worker and as the caller. None was refused |
| `join-drive.py` | Workers of `join`: upgrades, and the way back to v0.3.0 |
| `confined-drive.py` | Workers of another user, and in a PID namespace |
| `vault-drive.py` | Rewrites through creation, a leanXMSS key, a refresh and a move. Each longer file restored whole with both releases, and cut with the new one. The key attested under Izar |
| `vouch-drive.py` | All four restored and vouched for in mid-epoch, then restarted or killed: no slashing, and all voted in the next epoch |
| `backup-drive.py` | Stopped, lost and damaged definitions, with the status and `restart` |
| `fallback-variants.py` | A slow first node, or a mute stream, beside a stuck fallback |

## Not tried

A TPM, migrated pools, committees of 7, a full disk during a rewrite, and a copy that runs beside its original.
