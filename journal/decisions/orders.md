# Where an order is recorded

**Problem.** A repeat worked out what its first run had done from the state and from the store's notes. The state forgets a key whose open move is closed, and the notes are lost with the store or the hot key. So batches shrank, shared files, or were called somebody else's: [L670](../bugs/L670.md), [W671](../bugs/W671.md), [W672](../bugs/W672.md).

| Option | Verdict |
|---|---|
| A file in the folder for each order | Not built. It knows nothing of what v0.3.0 or another folder began, so the log must be read for those anyway |
| The log's mandates say which validators an order has, and the folder's files say where their deposits are | Chosen. Every folder and release gets the same answer |

Three things are in no log, and so got files: [which orders still stand](standing-orders.md), which delegated orders are this folder's own (`ordered-here.json`), and a resharing's receipts (`receipts.json`).

**What failed.** The first version went by the chain of mandates. A delegated key's are not on that chain, so its batches still shrank. Reading every record will not do either, since a stranger can write a void one that names our ids. So the log is folded again, but only if a record names a key of the batch that the state lacks.

**Routes.** `pool apply` had its own list of checks, which lagged behind the commands'. Now `beforeSending` and `complete` hold each kind of mandate's steps, and both routes call them. What a mandate cannot say, such as `--save`, travels in optional fields of the draft. Customers' names do not, since the guardian must not need them.
