# Moved plans, rounds and leases, at 930fe9d1

An outside tester ran these on real processes. `$SPLITKEY_BIN` names the programs, and `$SPLITKEY_OLD_BIN` those of v0.2.0.

## Finds

| Script | Kind | In v0.3.0 |
|---|---|---|
| `stopped-holders-sign-a-left-out-move` | slashing | yes |
| `unsaved-halt-of-a-left-out-move` | slashing | yes |
| `vouch-beside-two-stuck-nodes` | slashing | it slashes with no vouch |
| `strangers-halt-ends-every-lease` | missed duties | no |

Each showed in 2 of 2 runs, and its control passed in one. All three slashings need restored witnesses that migrate past a move.

## Held

Each ran once, unless it says otherwise. The verdicts are those of the project's chain and audit.

| Run | Result |
|---|---|
| `devnet run reshuffles.yaml`, seeds 1 and 2 | A reshuffle every five slots, beside a liar, old disks, pauses, skewed clocks and bait. Nothing was slashable, and all 438 eligible duties landed. Of the possible ones, 54% and 52% did. Moved plans were not counted |
| `mixed-releases.py` on v0.3.0, with `split-heads.yaml` | Half of the members upgrade, one is dead, and heads differ over round trips of 200 ms. All 533 eligible duties landed, and 548 of 560 possible ones |
| `mixed-releases.py` on v0.2.0, with `withheld-payloads.yaml` | Two of four upgrade. All 22 eligible payload attestations were submitted. Nine came up to 87 ms after v0.2.0's earlier deadline, as the concession intends, so that release's audit exits 1 |
| `upgrade-with-a-moved-queued-key.py` | A key that moved while queued attests after the upgrade. A member that restarts on v0.2.0 beside a dead one signs again, with all witnesses upgraded |
| `fixes-start/upgrade-and-restarts.py --v2` | The rolling upgrade and the migration missed nothing. Two pauses of 4 s cost five slots of 2 s, and one crash cost one |
| `vouch-beside-two-stuck-nodes.py --execution-only` | The vouch is refused |

## Only read

- The moving rule: no way was found to move a plan that has been signed, confirmed, adopted or found on the disk.
- A confirmation pins a plan. So one member's unproven start, or a liar's requests, early in an epoch should keep its plans from following a later reshuffle. The changelog names no such condition.
- v0.2.0 and v0.3.0 accept advice in a round change that is not addressed to the leader.
- The age of a kept pass: no flaw was found, and no overdue move was staged. v0.2.0 reads that byte of the store as its own field `known`, which could matter to an old vault and program beside a current store.
- `followOpening` passes over a key that the migrated log lacks altogether. Its holders should sign on if they read the lane, and stop if they go by the witnesses.
- `followLogs` returns at the first pool whose change cannot be saved, and does not come to the later pools.
- At a member that has stopped serving, a halt is only in memory, although docs/safety.md says that it goes into the vault.

## Not tried

- Moved plans beside peers of v0.3.0, or during a handover.
- Payload attestations in committees of 7, or beside a liar that poses as v0.2.0.
- The roll call with operators behind NAT, or with hundreds of them.
- An old vault beside a current store, for a key that moved while it was queued.
