# Leads: the operator's tools and the connectors, at aa96a0e9

The scripts need root and `unshare`. `$SPLITKEY_BIN` names the programs, and `$SPLITKEY_V030_BIN` those of v0.3.0.

## Seen once, with no script of their own

- `backup` exits 0 with no warning if a pool's definition is gone, and replaces the backup that had it (`files-drive.py`). It does warn of a damaged one.
- With one stuck beacon node, `pool exit --all --save-each` calls active validators pending, and exits 0. `top-up` and `request` refuse that node.
- `pool broadcast` waits 30 s for a hung first node beside a healthy fallback: `ReadClaims` waits for all nodes.
- A hung first execution node adds 15 s to each pool command, `pool exit` too. StakeWise waits 10 s.
- `pool payer` does not go to the fallback if the first execution node refuses `eth_getBalance`.
- If the operators' first execution nodes hang on `eth_getLogs` alone, a refresh fails, and operators with no log take over 60 s to attest, beside a healthy fallback. `list.Fetch` has only the backstop of 30 s. The slots were of 2 s.
- One block was lost beside a slow fallback while the tester's cores were overloaded. Six repeats lost none.

## Only read

- The auto-replacer's beacon client keeps its first fork schedule too, and `izarKeysCount` goes by that.
- After `markOvertaken`, a stuck fallback is `preferred`. So it is asked first for blocks and duties, and its 400 to a good block could get an honest leader passed over.
- A first node whose event stream drops, or whose `/node/syncing` is slow, also ranks under a stuck fallback.
- A reload tries only the head of a new execution node, and not `eth_call` or `eth_getLogs`.
- `askOfState` takes a fallback that was never reached for one that may be ahead. So on a chain with no block for an epoch, a dead fallback fails every look-up.
- A second `serve --stop` of another pool with the same name overwrites `NAME.json.stopped`.

## Held

| Driver | What |
|---|---|
| `fallback-drive.py` | 19 faults of the first beacon node, and of the fallback: no attestation was missed. With a restart of all four in each fault of the first, one slot each |
| `pool-drive.py` | The pool's commands under 7 faults of the first beacon node and 10 of the first execution node, but for the cases above |
| `execution-drive.py` | A refresh, and the loss of `data/` and the log, under 8 of 9 faults of the operators' first execution node |
| `reload-drive.py` | Changes of nodes each second beside a dead member: 0 of 192 attestations missed |
| `files-drive.py` | Each file emptied, garbled or removed: `doctor` failed whenever the start did |
| `tools-drive.py`, seeds 1 and 2 | Upgrades from v0.3.0, kills, pauses and restores beside API jobs and refreshes: nothing slashable, 22 jobs with stable and distinct deposits, and all keys attested after all five were restored. 88 of 3,815 attestations were missed, the restores of all included; the misses were not traced |
| A scratch script | Under Izar, all members restored after a refresh and after a move, from backups taken at `needs_backup`, with the pool's table: the key attested |

## Not tried

The TPM, real clients, PostgreSQL, migrated pools, committees of 7, and faults of the pool's fallback.
