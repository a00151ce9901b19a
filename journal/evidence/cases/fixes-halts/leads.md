# Leaders' waits, upgrades and left-out moves

An outside tester ran these on real processes, once each. The verdicts are those of the project's chain and audit.
`$SPLITKEY_BIN` names the programs, `$SPLITKEY_OLD_BIN` those of v0.2.0, and `$SPLITKEY_V030_BIN` those of v0.3.0. Each find has its own note.

## Held

| Run | Commit | Result |
|---|---|---|
| `devnet run far-faulty-leaders.yaml` | cb1d9c49 | All 185 eligible duties landed, 37 blocks among them. v0.3.0 did as well |
| `upgrade-by-restart.py` | cb1d9c49 | Six operators of v0.3.0, with different flags and no keys, restarted. The seventh had a wrong flag, which has been corrected and not run |
| `left-out-holders.py stop blind restart` | cb1d9c49 | Nobody is slashed |
| `left-out-holders.py cut blind vouch` | cb1d9c49 | Nobody is slashed |
| `left-out-holders.py stop churn lose again vouch` | 8e8b615c | Nobody is slashed. `vouch` exits 0 with "now plans by its disk alone", although the keys stay stopped |
| A left-out import whose holders the old log lists | cb1d9c49 | The migration keeps the import, and a second import deals nothing |
| A left-out import, with the guardian's `.dealt-imports.json` intact | 8e8b615c | A second import is refused, for active and for queued keys |

## Seen once

`mixed-releases.py` on v0.3.0 with `far-faulty-leaders.yaml`, where three of seven upgrade, failed its audit: 179 of 185 eligible duties and 35 of 37 blocks landed. The misses were in two slots, while other runs loaded the same cores. It was not repeated, so the cause is open.

## A left-out import

`left-out-import.py` ran twice at 822a8e18. The holders of an import that the migrated log lacks attest on after the migration. With their node down and the guardian's `.dealt-imports.json` lost, a second import to other members succeeds, and the keys attest. Nobody was slashed in the seven epochs after that node returned. The reason is unknown: a returned holder showed no problem in its status, so both committees may have been free to sign.
With their execution node still down they were slashed: [S1700](../../../bugs/S1700.md), now fixed.

## Only read

- `hasDroppedOut` and `tripTo`: no flaw was found.
- `SetView` revokes kept passes for `Halted`, and not for `EndedByOpening`. Restarts during a migration showed no harm.
  It is no bug. A kept pass counts only under a new lease, and a reading with no opening gives one that ends before the former members may sign. The model `leases` has such a restart, as has `TestTheKeptPassOfALeftOutMoveEndsWithTheLease`.

## Tried by a developer

| Lead | Result |
|---|---|
| A left-out generated key that had moved | It slashed: [S1880](../../../bugs/S1880.md) |
| Another pool's plans hide that a disk has lain idle | They do not, since a start marks the keys of all pools: `TestAnotherPoolsPlansAndOpeningPassNoKeyOnADiskThatHasRested` |
| Execution nodes fail between an opening's block and its finality | The halted key casts no vote, and the others resume with the nodes: `TestExecutionNodesFailBetweenAnOpeningAndItsFinality`, in virtual time. A first draft expected two working witnesses to carry the members with no node. They do not if those have ever had a seat in a halted key, which is the lease's rule |

## Not tried

- A reorg of the opening, and then a restart, at a holder whose halt is only in memory. A reorg between two openings was [S1701](../../../bugs/S1701.md).
- An unmigrated pool that proposes all of its chain's blocks. After two epochs with no block it has no lease and cannot vouch, so it may stop for good. That is [M1702](../../../bugs/M1702.md).
- A lost definition at the holders of a halted key.
- The changes of 822a8e18.
