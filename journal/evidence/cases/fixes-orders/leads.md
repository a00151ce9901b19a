# Cancellations, tries, memos and the orders of v0.3.0, at 5e18a23a

By an outside tester. The scripts take the programs from `$SPLITKEY_BIN`, and those of v0.3.0 from `$SPLITKEY_V030_BIN`. They exit 1 while the bug shows, 0 with `--control`, and 2 if the set-up fails. All ran on the simulated chain.

## Held, in one run each
- `revoke --all --draft`, `cancel --all` and `discard` each cancelled the waiting transaction that would have undone them, and said so. The discarded plan was not made.
- After a delegated exchange, `resume`, `create`, a later plan, `refresh --all`, `replace` and `discard` wrote no second deposit. The new try had its customer.
- A discard with no guardian, of keys that a revocation had dropped, bound an earlier copy of the folder.
- With three of five operators moved, a refresh logged their addresses. `pool status` and `verify` of both releases read that log.
- v0.3.0 signed a present draft of a refresh. That file was not applied.

## Seen once, with no script
- v0.3.0 does not read a discard's memo. In an earlier copy of the folder, its `pool create` with the guardian made the discarded key, and called its deposit new.
- `pool plan`, which orders nothing, cancels a waiting `pool hot-key`. It exits 0, and says so only on standard error.
- Until `pool discard`, an outranked try counts as a validator in the placement, and `rebalance --dry-run` says "run this again later" of it.

## Only read
- Unless it exports, a command that ends in any error, `needs_guardian` too, cancels nothing.
- Two copies of a folder have one payer, so one may cancel a slow transaction for which the other still waits.
- No fault was seen in the rising offers, the words for dear gas, `--customers-from`, the check of a store's URL, `exit --all` beside Izar's targets, or old drafts of revocations.

## Not tried
Real geth, abandoning a leanXMSS ceremony (d36c07c2, not read either), API jobs, a shared store, a draft's backing against a thief, and a new folder that must find the operators by a memo.

## What v0.3.0 left unfinished

A developer ran `what-v030-left-unfinished.py` at 81d8ed43, once for each row. All held: each deposit was in one file, which verified, and its key attested.

| Left by v0.3.0 | Killed so many seconds after its first transaction |
|---|---|
| A guardian's batch | 0 (at an earlier commit), 3, 6, 9, 12 |
| A delegated batch | 0, 5, 9 |
| A plan with no name | 5, 9 |
| An API job | 0, 4 (at an earlier commit), 7, 10 |
| A batch whose transactions wait for another wallet (at an earlier commit) | |
| 25 drafts, each applied twice but for the exit (the last seven at 8bd0b035) | |

The drafts were of `refresh`, `move`, `resize`, `replace`, `create`, `top-up`, `exit`, `policy`, `withdrawal-address`, `labels`, `bar`, `rule`, `delegate`, `revoke`, `hot-key`, `delay`, `import`, `stop`, `settings apply`, `add`, `vouch`, `discard` and `cancel`. Those of `guardian` and `free` were not tried.
