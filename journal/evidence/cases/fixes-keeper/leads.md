# Fixes 560 to 589, and M111

## Finds

| Script | Gap in |
|---|---|
| `backup-misses-an-outage` | L586 |
| `vault-with-a-ruined-start-is-not-mended` | L581, P570 |
| `restart-passes-a-missing-data-volume` | P570, W587 |

## What held on real processes

Each ran once, but for the upgrade.

| Fix | Trial |
|---|---|
| Upgrade | `rolling-upgrade.py`: four operators with 64 validators leave v0.3.0 one by one, by the manual. By the chain's record, 0 of 832 attestations are missed in three runs. Epochs have four slots. `doctor` passes beside a worker of v0.3.0 |
| S577 | Three workers hang for 18 s while copies vote, and wake after a reorg. No start is proven, and nobody is slashed |
| S560 | The same under keepers of v0.3.0, with the workers killed. One peer had the copies' tokens, so the run does not show which rule acted |
| S579 | Three members are down during the check, and one sees the old client. The three stay quiet for five epochs, and a refresh is refused. A second import signs, and `pool stop` takes the other keys back |
| S565 | `pool discard` warns of finished imports, also with `--json` |
| S566 | A repeated import of active keys from v0.2.0, with their history, writes claims and costs no attestation |
| S564 | Operators that also serve an unmigrated pool take another pool's import, and it signs |
| L581 | Damage to the header alone, or to later pages, is mended |
| P570 | A taken port is refused also after a reload. A damaged pool definition does not stop the next worker |

Read only: S561, S563, L567, L568, X569, M571, C572, M573, P574, C575, P576, W580, L582, W583, P584, W588, M111.
Not tried: S562 (TPM), W585, and the open S578 and P589.

## Leads, none of them run

- S564: `CheckNoOtherPoolHas` walks `Logs.Pools()`. That leaves out a pool whose definition is damaged, whose log then counts as one without the key.
- L586: `inOutage` does not count `starting` or `no_beacon_node`, when the operator cannot judge its peers either.
- S579: members keep a sighting in memory after the member that made it has died. The survey then shows none, so a repeated import may order nothing while the others go on waiting.
- S561: a worker of v0.3.0 does not write `lastDue`. After a step back to it, the next restart may count as a reboot.
- A new keeper's S560 rule needs `due` or `waiting`. A worker that hangs before it has opened its folder has set neither.
- docs/limits.md says of the known issues that "none can get a validator slashed", and lists S578, which can.
