# Clients, connectors and tools: what was tried

The scripts take the programs from `SPLITKEY_BIN`, and those of v0.3.0 from `SPLITKEY_OLD_BIN`. They exit 1 while the bug shows, and 2 if the set-up fails.

## What held

Each ran once on real processes, unless it says otherwise.

| Subject | Check |
|---|---|
| Jobs, PostgreSQL, upgrade | Four minutes of jobs that began on v0.3.0, with kills of the service, cut database sessions, and killed and paused operators. 11 jobs gave 19 validators once each, with stable deposits and the right customers. 4 exits were done. The books equalled the chain's |
| Books, upgrade | v0.3.0 booked an import, a move and an own fee recipient, and the new service went on through a refresh. The report equalled the chain's books. Old spans had the same totals, also when booked anew |
| Fallback nodes | `plan`, `create`, `top-up`, `exit --save`, `report` and `status` succeeded with a first node that was dead, hung, answered 429 or replayed its first answers, and with a second that hung or replayed. That ran for each kind of node. A hung node cost a command up to about 30 s |
| Files | 61 variants of a file of settings, 48 of deposits and 44 of a draft (2 runs). No silent misreading was seen |
| Restart | It survived a cut `.final` or `.records`, and stray files in `pools/` and `relays/`. It refused a cut `record.json` |
| Floods | Idle connections, unfinished headers and unread `/v1/openapi.json` cut no call of the API off. Under three floods at once, `pool serve` ended below 100 MiB |
| Backup | A member kept its old file while two restored peers said that they lack shares |

## Seen once, with no script

- With those restored peers' execution node down, the member did replace its old file. A member that had left replaced its own in every case. See backup-ignores-dead-peers.
- A job that v0.3.0's `pool bar` has stranded (X682) stays at `ordered_elsewhere` after the upgrade. The guardian's `pool create` then hands out 4 of its 5 deposits.
- Two set-ups failed while several ran side by side: a first `pool create` never succeeded, and a job never paused. A clash of ports is likely, not proved. Their logs were not kept.

## Only read

- `ApplySettings` fixes a sale's epoch before it waits for its transaction. After a long wait, epochs that were paid out could go to the buyer.
- An account that the pool first tries on some validators, and later makes its default, counts as those customers' own until then.
- A top-up whose file was moved away, as the refusal advises, is written again with `"new": false`.
- `verify` should refuse a true top-up once the log's state has dropped it for later ones.
- `pool import --customer` is ignored in silence for a key that has shares.
- `pool discard` cannot give up a job's key that has lost a share, since `mayFund` is false for it.
- v0.3.0's draft that revokes one named key has no `RevokesSome`, so `pool apply` should fail while another delegation remains.
- A lost `pool.db` takes the certificates of older moves with it. Epochs that were not booked by then stay a gap, although the store is called a cache.
- A job that waits for finality keeps the queue, also from an exit whose order is final already.

## Not tried

Reorgs, `--transactions`, pools migrated from v0.2.0, the books under Gloas and Izar, pruning nodes, spans of over 256 epochs, TLS, a full disk, and a beacon chain that itself stops finalising.
The fixes W689, W690, W692, P694, W980, P981, L764, L765, L767, L769, L772 to L774, W777, W778, W780 and W783 were at most read.
