# What a pool's commands cost on the chain's log

## Method

Real processes: `devnet chain`, five operators and the command, all on three cores of an AMD EPYC. Each cell is one run.
The keys had no deposits, so the operators had no duties. Slots lasted one second. An epoch had 8 slots for 4 and 256 keys, and 16 for 2,048.
The two smaller pools ran at once, beside two more. A test at the lowest priority ran beside all three.

Gas is the command's own first quote, and not a sum of receipts. **It is the simulated ledger's**, which follows Osaka's prices roughly: 21,000 for a transaction, 40 for a byte, 20,000 for a new slot.
Under Amsterdam's prices a real node takes more, above all for claims: see [the log's decisions](../decisions/chain-log.md). Each record also burns 0.0001 ETH.

## Gas

Transactions are in brackets.

| Command | 4 keys | 256 keys | 2,048 keys | For each key, of 2,048 |
|---|---|---|---|---|
| `create` | 211,810 (2) | 2,222,440 (2) | 17,778,200 (16) | 8,681 |
| `replace`, of a member of every committee | 189,080 (3) | 2,771,610 (3) | 21,820,030 (17) | 10,654 |
| `import`, with claims | 289,070 (3) | 11,003,880 (6) | 88,032,270 (48) | 42,985 |
| `stop`, with their release | 281,510 (3) | 10,583,780 (6) | 84,669,790 (48) | 41,343 |
| of that, the release | 146,550 (1) | 8,066,430 (4) | 64,534,620 (32) | 31,511 |
| `refresh` of one key | | 106,930 (2) | 106,900 (2) | |
| `policy` | 52,450 (1) | 52,420 (1) | | |

Claims are three quarters of an import. `create` was each lane's first command, so its quote has the lane's new slots in every transaction, and is too high by that.
With 4 keys, `bar` took 51,350, `vouch` 51,110, `hot-key` 52,750 and `rule` 51,800. `payer --send-to` takes 21,000 for each 18 ETH. `plan`, `status` and `exit` send nothing.
`resize`, `move` and `rebalance` send what `replace` does, and were not measured. Nor were `top-up`, `free`, `deploy` and `migrate`.

## Time

Seconds until the command ended, and in brackets its own CPU seconds. Two or three of those unlock the vaults.

| Command | 4 keys, epochs of 8 s | 256 keys, 8 s | 2,048 keys, 16 s |
|---|---|---|---|
| `create` | 27 (3.5) | 31 (5.9) | 92 (23) |
| `replace` | 33 (4.4) | 43 (6.0) | 114 (28) |
| `import` | 53 (5.9) | 49 (6.5) | 98 (18) |
| `stop` | 47 (5.0) | 54 (6.3) | 93 (20) |
| `refresh` of one key | | 27 (3.6) | 54 (8.5) |
| `policy` | 22 (3.7) | 23 (4.1) | |
| `bar`, `rule`, `hot-key` | 24 to 26 | | |
| `vouch`, which needs no finality | 5.8 | | |
| `status` | 1.7 | 1.5 | 2.0 |

Most of it is the chain's: about three epochs for a change, and six for an import or a stop, which wait for finality twice.
The refresh of one key among 2,048 includes writing a `cluster.json` of 8.5 MB.

## Kills, and another wallet

`policy`, `create`, `import`, `replace`, `refresh`, `stop`, `bar`, `labels`, `rule`, `withdrawal-address`, `hot-key`, `delay`, `add` and `cancel` were each tried in two pools of four keys.

| Trial | Result |
|---|---|
| `kill -9` after the quote, again while it waited for finality, and then a third run | The pool ended with a valid `cluster.json` and one file of deposits |
| `--transactions`, each file sent from another account, and the command run again as it advised | `rule` and `hot-key` never ended: each run gave a new order. `vouch` and a validator's own policy had the same fault, by reading. They now say that the file completes them |

In both pools `replace` and `refresh` failed for the two imported keys, and rightly: those were never on the chain, so their doppelganger checks could not end.

## The lines of the cut-over

`git diff --numstat -M 2baa8237 d554fc50`, sorted by path. The contracts, the execution client, the wallet, the simulated ledger and the model were on the main line before that.

| | Deleted | Added |
|---|---|---|
| The product's Go | 25,871 | 21,178 |
| Tests | 30,170 | 18,188 |
| The lab | 226 | 796 |
| Planted bugs | 1,196 | 1,115 |
| Documents and the journal | 774 | 1,771 |
| All, with 36 other lines | 58,245 | 43,076 |

The product went from 91,487 lines to 86,794. The design had guessed 10,000 deleted and 4,600 added: it did not count the rewriting of what stays.
`coordinator.Pool` went from 364 methods to 110.
