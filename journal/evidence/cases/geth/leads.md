# Real clients and connectors: what an outside tester tried

At c2a88c39, on Prysm v7.1.6 and geth v1.17.10, with four shared cores of a busy machine. The scripts take the programs from `$SPLITKEY_BIN`, and most need `geth` in `$REAL_NODES`. Each takes one to three minutes, and exits 2 if its set-up fails.
`Geth` in lib.py runs `geth --dev` as the pool's execution node, and steers its base fee with traffic. `devnet chain` is then the beacon node.

## What held, once each

| Subject | Check |
|---|---|
| `devnet interop --life --slot 2s` | All eleven checks passed: 51 of 51 attestations, no slashing |
| Paying once, on `geth --dev` | `leads-sending/on-real-geth.py`: a kill and a repeat before the block, a repeat through a node that counts late, and a dropped answer each paid for one transaction. So did a repeat with a higher `--max-gas-price` after the base fee had passed the first offer (2 runs) |
| A killed geth | Two Prysm nodes with a geth each. The pool and three members had the second as a fallback. `create --transactions` and `replace` each finished across a `kill -9` of the first geth, which once came back over 300 blocks earlier. The report had 94 of 94 attestations and 36 of 36 blocks |
| A top-up | It verified, and went through the real deposit contract. The balance became 37 ETH. A repeat named the same file, and warned |
| A paused geth | `pool status` and `pool exit` succeeded with a fallback, in 15 and 22 s |
| `--transactions` to its end, on `devnet chain` | `create`, `import`, `stop`, `top-up`, `move`, `replace`, `refresh`, `rebalance`, `policy`, `settings apply`, `add`, `withdrawal-address`, `delay`, `labels`, `bar`, `rule`, `delegate`, `revoke`, `hot-key`, `vouch`, and a delegated `create` and `exit`. No record was void |
| A stuck `hot-key --replace` | After a repeat through another wallet, the first record did not count |
| PostgreSQL | After `idle_session_timeout` in a command, and a crash in a job, each failed with the cause, and its repeat finished. The page and metrics answered meanwhile |
| Secrets in a node's URL | Two commands printed none, for seven kinds of echoing or malformed answer. Nor did bad flags or YAML |
| `pool serve` | 413 for a large body, 431 for large headers, and an unfinished request was closed after 10 s |
| Files | 16 variants of saved exits and 50 of `cluster.json` were read alike or refused |

## Seen, with no script

- After a member of the sync committee had exited, both Prysm nodes answered `sync_committee_subscriptions` with 400, "Validator at index 63 is not active or exiting". The operator warned of "trouble with a beacon node" in both epochs that were left. If Prysm refuses the whole list, the other validators' subscriptions are lost after its next restart. That was not checked.
- With the first node's geth paused over an epoch boundary, all three members with a healthy fallback refused two attestations as `off_plan`. That Prysm claims to be in sync, so this may be M943. In a second such pause, the member that was watched logged no miss, and both nodes named the same source.
- With the first node's geth just killed, that Prysm answered 500 to a block. All four members logged the proposal as `not_accepted`, although the fallback had it after 0.16 s, and it became final. `submitConfirmed` counts the first node's refusal on purpose.
- That report had 1,902 of 2,832 sync messages missed. Misses went with blocks that reached the first node over 0.6 s into a slot of 2 s, so the load is the likely cause.
- The API takes a body with a doubled key, or with `count` and `Count`, and the last one counts.
- With `--transactions`, the last run of `settings apply` says `"customers_saved": false`, and that of `refresh --up-to-record` says `"done": 0`.

## Only read

- A repeat does not know the fees of the transaction that it must replace. It climbs to them by an eighth in each three blocks.
- A sweep leaves no ether for a higher offer. If the base fee passes it, the error should ask the owner to send more to the account that is being emptied.

## Not tried

A Prysm from checkpoint sync, a killed Prysm, real reorgs, blobs, the real contracts of EIP-7002 and EIP-7251, the page in a browser, TLS, a connection pooler, floods of connections, the limits of the status, peer and invitation ports, files of headers, and variants of keystores and histories.
The documents offer no Keymanager API. `pool import` reads that API's answer as a history, which was not tried either.
