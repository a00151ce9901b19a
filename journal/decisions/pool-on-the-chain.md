# A pool's commands on the chain's log

[docs/pool.md](../../docs/pool.md) says what the commands do. These are the choices behind them.

| Choice | Why | Its cost |
|---|---|---|
| The sender keeps nothing on disk | A command that is run again drafts from the log, as it must after the loss of its folder anyway. So there is one way to recover, and every test of a kill exercises it | A second run within a slot of a kill may pay for a copy of a record, which is void |
| A command returns only after finality, and a move only after its certificate | "Done" then survives a reorg. `pool vouch` does not wait, since it is for a chain that does not finalise | Two to five epochs for each command |
| The payer has a vault of its own | A new hot key must not strand the ether, and a folder with no hot key must be able to cancel | It is one more file to back up |
| `pool payer --send-to` sends all, and no amount | A killed run can then be repeated, and nothing is paid twice | A call carries 18 ETH at most. It waits for a block and not for finality, since a reorg only gives the ether back |
| Each reading may go to a spare execution node, if that one's head is recent | Commands, the page and the mender all read in one place. A spare that is behind would look like a reorg | A stuck node is left only after two epochs. One whose head moves, and whose finality does not, is kept |
| An import and a stop note each claim's address in the store | Only the whole key derives it, and the status has none. Finding claims by their events would need ranges of logs, which hosted nodes limit | A new store shows no claim |
| The snapshot lists the records that need no body | A lost body looks like a stranger's. Folding again would cost a pairing for each key whenever a stranger has written, and fetching would fail once history expires | Up to nine bytes for each stranger's record |
| A key in an old `dealt-imports.json`, of which the log has no shares, is refused | The old log may have lost its import, and it has no claim | An old import that was killed just before its entry now takes `--risk-slashing`. The earlier release asked the members |
| `--transactions` writes a file and ends | A multisig may take hours, and no command should hold the folder's lock for that | A command that deals is run three times. The gain was not measured |
| The snapshot lies in the folder, under the hot key's signature | The chain cannot check it, and a false one could name a thief's machines. Others can write a shared store | Each folder folds the log once for itself |
| The store has a row for each header, body and certificate | A command reads the certificates of the validators that it concerns, and calls only their members | The snapshot, the headers and the notes are still read whole |
| Each change of a key writes `cluster.json`, however large the pool | At first a small change above 1,024 validators left it stale, with a note. But `splitkey verify` then passed old members as the present ones, to save seconds beside a wait of epochs | It is written whole: 8.5 MB at 2,048 validators, and 158 MB at 40,000 |
| `cluster.json` takes a stored certificate unverified only if it has the same one already | A spoilt store must not spoil it, and verifying all would cost as much as the pool is large | The file is read before it is written |
| The status needs an execution node | Operators can give the records, but only the chain shows that none is missing | A folder with only the definition shows nothing without a node |
| A replacement with no spare changes nothing | A retired member can get no new share, and its return takes the delay | `pool bar` is the way to keep an operator from new seats |
| A request for a deposit carries the receipts | A resharing's certificate has none, so a key that lost a member before its deposit could never get one | Only the command that has dealt the resharing has them. After a kill it takes another `pool refresh` |
| An import's history ends three epochs before its first signing epoch | The members' check begins after the history | |
