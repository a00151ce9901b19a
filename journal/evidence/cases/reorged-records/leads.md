# Reorgs of the log, and a record of requests, at 271d28d6

`devnet chain` cannot reorg its ledger. `build-chain` builds it with one more route, `POST /lab/ledger`, which calls the lab's own `Reorg`, `Hold`, `StallFinality` and `SetBaseFee`. Operators and commands are the unchanged programs. Scripts with `reorgs=True` build that chain from the project's root, or take `$SPLITKEY_CHAIN_BIN`.

The mock has two limits. Beacon blocks keep their roots and their votes, so only payloads change. In all six finds with a reorg, the nodes forget the dropped transactions. A real node often takes them back, and the four cases of `matrix.py` that were tried that way held.

## Finds

| Case | Takes | Breaks |
|---|---|---|
| dropped-import-silences-a-key | Ctrl-C and a reorg | P114, Q62, B11 |
| cancel-trusts-an-unfinal-cancellation | Ctrl-C and a reorg | P76, P81, P83 |
| exit-of-all-trusts-an-unfinal-stop | Ctrl-C and a reorg | P65 |
| stop-misses-a-claim-that-a-reorg-gave-away | two imports, a kill and a reorg | P55, Q38 |
| upgrade-loses-its-last-record | a reorg | Q43, P83 |
| repeat-succeeds-with-its-mandate-dropped | Ctrl-C, a reorg and a delay of at most a minute | P81 |
| history-drops-a-stopping-validator | plain use | P115 |
| overlapping-top-up-is-no-conflict | plain use | Q58 |

All but the last share a cause: something is concluded from the log's head, and is never held against the final log. Three go through `settle`.

## The record

Three runs of `checker/reorgs.py`, of 9 to 14 minutes with 8 operators: one plain, one with PostgreSQL, an offline guardian and another wallet, and one under Heze with a rival folder. They have about 3,400 commands, 59,000 requests, 30,000 submissions and 310 faults, reorgs included. `checker/strict.py` and the project's `check.py` judged them.

Nothing was slashable or late. None of 8,335 eligible attestations and 1,436 blocks was missed. The accounts equalled the chain's books. The known `history-keeps-a-half-counted-epoch` and `waves-forget-the-members-that-still-sign` showed again.

## The 168 promises that were unchecked

Most checks reach only a part of their promise, in one run.

| Verdict | Promises | By |
|---|---|---|
| broken (4) | Q38, Q43, Q58, Q62 | the finds |
| held | P69, P74, P75, P86, P87, P88, P121, P128, P131, P132, P134, P170, P172, P174 to P180, P5, N2, N17, Q12, Q20, Q21, Q34, Q35, Q39, Q41, Q42, Q49, Q50, Q57, Q61, Q63, Q65, Q83, Q84 | `checker/tour.py`, in part beside kills, pauses and reorgs |
| held | P11, P12, P54, P64, P155, Q45 | `checker/claims.py`, `checker/migration.py`, and a run of the stop's script |
| held | P14, P165 | the project's own tours |

117 stay unchecked: among them all of Izar, the figures, the wire's limits, the TPM, and N11, N12, N13 and P156.

## Reorgs that held

- `checker/matrix.py` dropped each transaction of 14 kinds of order, under the command and under its repeat. Only the withdrawal address went wrong. `hot-key` and `import` also bore 17 epochs with no block.
- A migration whose opening, epilogue or members' claims were dropped, also with a kill, and with a restart of all operators: 5 of 5. A dropped epilogue fails the command, and a repeat mends it.
- Two pools that raced for a claim: one got it. An uncertified stop kept the claim, and the second pool was refused until the release, which was dropped once.
- A freed key keeps its claim for good. `pool stop` in its former pool then advises a stop that the freeing pool refuses. That is harmless, since the key is paid out.
- A switch that stayed unfinal, beside two restarts and two old disks, and that a reorg of 30 blocks dropped or put later: votes resumed with no finality, and nothing was slashed.
- Auto-replace beside three reorgs filled one seat of four, and no second. It paid for one void record.

## Seen, with no script

- After a reorg, a command that fails with "a reorg has dropped records" also prints that the mandate "is confirmed now".
- With one execution node, a reorg that drops a pool's very first record makes the next run out of gas, and the command stop. The help says so.
- All operators warned of `pool_log_unread` for a moment in one epoch, and two in another run. Not traced; the mock may cause it.
- In the third run a member was restored just after a DKG, and lacked one share. `pool create` rightly advised a refresh, which the driver did not make in time, so `check.py` reports that batch. A few `brink` and `absent` alarms after moves were not traced either.

## Only read

- `pool vouch` returns at its block, and members copy a vouch only every four slots. A short reorg should lose it after exit 0, on just the chain where reorgs are common.
- A repeated `pool discard` whose memo is at the head finds nothing revivable, and takes `settle`'s short cut.
- `finishOwnSeries` deletes a series' file once the *head* has all of it. A reorg then loses scheduled policies in silence.
- A `Confirm` record is not among `c.mandates`. If a reorg voids it and a later mandate counts, the command still says "confirmed".
- With a shared store, a killed and dropped `pool hot-key` leaves the notes under the new key's seal, while other folders go on with the old key.

## No time for

Reorgs under Izar's ceremonies and registrations, of `--transactions` claims, and of `pool deploy`; nodes on different branches; and a slashing after the stop's wrong answer.
