# Leaving a pool

**2027-01-05 · commits ed54f3d7 and 9c427f82 · holds, but [a later review](pool-second-review.md) found faults that these runs had not**

**Result:** Prysm's client took four validators back from a pool, with no slashing and no epoch missed. None of 8,000 drawn histories failed.

These are the runs behind [the decision](../decisions/leaving.md).

## Back to Prysm's client

    bin/devnet interop --leave --slot 2s --epochs 4 --out DIR

Four validators ran on Prysm v7.1.6, were imported with its history, attested in a pool of four real operators, and were stopped.
A second client with an empty database imported the exported history, and started at once, while the pool still signed. The chain was the simulated one, with epochs of 8 s.

| Run | Epochs missed, of 6 | Slashed | Shares left |
|---|---|---|---|
| 1 | not finished: Prysm would not import into a folder with no database | | |
| 2 | 0 | 0 | none |
| 3, at ed54f3d7 | 0 | 0 | none |

In run 2 the history did its work: the client's log shows that it refused two blocks and two votes of the pool's last epoch.

## Drawn histories

    make leaving-histories HISTORIES=1500

None of seeds 1 to 8,000 failed. Seeds 1 to 4,000 of `make histories` passed with the same code, at 9c427f82. This table counts the first 1,500 of leaving.

| Histories | In which |
|---|---|
| 872 | a history is exported |
| 322 | a stop is in the log, and its command gets no history |
| 288 | a member of a stopped key loses its limit in a restore |
| 139 | a reshared key is stopped |
| 52 | a takeover drops a stop |
| 585 | a node shows an active key as paid out |
| 162 | the guardian frees an active key |
| 181 | a member erases a key that is paid out |
| 1 | over f members cheat or lose their limits, and could sign on. That lies outside the promises |

## The model, crashes and planted bugs

`model/pool/leaving.pml` holds in all 1,154,127 states of two epochs, and each of its ten weakenings breaks the property that it should.

The four `TestNoCrash…` of `internal/pool/coordinator/leaving_test.go` crash the pool, and then a member, at every message and every write of `stop`, `free`, `top-up` and `withdrawal-address`.

`mutants/leave-*` has 16 planted bugs, and all were caught. The histories catch four of them.
