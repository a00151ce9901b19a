# A store that several machines share

**2027-01-05 · commit a30e52a · holds**

**Result:** A pool can keep its store in PostgreSQL. Commands take turns by a lock on their sessions. A command whose store dies says whether its mandate is in the log. `--read-only` needs no key and no lock.

[docs/shared-store.md](../../docs/pool.md#share-a-store) has the steps.

## The problem

With a copy of the folder for each person, the log keeps the copies safe. But a plan with no mandate, and the list of deposits that were written, stay in one copy.
And even `pool status` took the hot key's password and the folder's lock, so nobody could look while a long command ran.

## Several writers

Only the choice was built. The others were set aside by argument.

| Option | Verdict |
|---|---|
| No lock: every write is an upsert, and each command merges what it finds | The entries would merge, since the witnesses order them. The plan and the numbers of the deposit batches would not. Two commands could each write one validator's deposit as its first |
| A lease in a table, renewed by a timer | It works through any pooler. But it needs clocks, and a check of the lease in every write |
| **Chosen:** PostgreSQL's advisory lock, on the one session that the command has | The server ends the lock with the session. We never connect again, so a command that has lost its turn cannot write |

The price is that a long command keeps the others waiting. An urgent `cancel` can run from a folder with no shared store, since the witnesses are what keeps it safe.

Each pool has a schema of its own. Our tables have names such as `entries` and `owner`, and `CREATE TABLE IF NOT EXISTS` would have adopted a stranger's table of that name.

## Reading

| Option | Verdict |
|---|---|
| Hold a read transaction, and drop the writes | In SQLite that would hold up the writer for as long as the operators take to answer |
| **Chosen:** copy the tables into memory at one moment, and work on the copy | The same code then serves a reader and a writer |

Operators now answer `survey`, `show` and `peer-stats` for the pool's reader key, which anybody can work out from the definition.
So a stranger can see which validators are one failure from stopping. The log already told that stranger who the members are.
Such callers get one request served at a time, apart from the hot key's sixteen.

## What the tests found

`e2e/postgres_test.go` kills a real server while four commands race. It also cuts a resharing's session at each of its writes.

- **An entry can be decided and not saved.** The command used to fail with a disk error, and the entry waited as a lock until the next writer came. A policy could have taken effect late. The command now gives the entry to the witnesses anyway, and says that it is in the log.
- **Our first version lost the cause.** It looked for the store's error in the command's error. A resharing reports failures for each validator, as text. So at its second write the command said nothing of its mandate, which was in the log. The store now remembers that it has failed.
