# Bugs that are open and have no marked test

Outside testers (models) found these on v0.4.0. No fix has been tried.

## Shown again on the programs of bfa8872f

| Case | What goes wrong |
|---|---|
| pool-status-passes-a-slashed-pool | `pool status` exits 0 while every validator is slashed |
| pool-status-says-brink-with-no-votes | `pool status` exits 0 at times, after up to seven epochs with no vote |
| dropped-votes-count-as-right | An operator says "ready" and "100% right" while none of its votes reaches the chain |
| history-keeps-a-half-counted-epoch | The pool's history keeps a half-counted epoch as if it were whole, and so hides missed blocks |
| optimistic-node-is-blamed-on-the-disk | When the node turns optimistic within a slot, the miss is blamed on a slow disk |
| hung-log-query-fails-a-refresh | With short slots, a first execution node that hangs on `eth_getLogs` fails a refresh, beside a healthy fallback |
| late-stall-costs-the-next-slot | A pause that ends in a slot's last second also costs the whole next slot |

## At the limits, and not run again

| Case | What goes wrong |
|---|---|
| slow-node-never-recovers | Under Gloas, one lost slot at slow beacon nodes stops all later attestations |
| repeated-requests-swamp-the-node | A large operator asks for each aggregate again for every aggregator, and so loses its blocks too |
| large-operator-cannot-catch-up | A large operator that restarts as an epoch begins is swamped by its own catch-up |
| large-operator-never-sees-a-slashing | A large operator with a slightly slow beacon node never learns of a slashing, and shows no concern |
| large-operators-cannot-register | Large operators miss many builder registrations while their cores are idle, and blame the disk |
| large-operator-never-sees-a-withdrawal | A large operator with a slightly slow beacon node never learns of a withdrawal, so it frees no seat and erases no share |
| large-restart-waits-for-its-duties | After a restart, a large operator with a slightly slow node waits one or two more slots for its list of duties |
| selections-crowd-out-preferences | Beside one dead member, a large operator's selections crowd out its proposer preferences, so no builder bids |
| backup-needs-more-memory-than-the-machine | A large operator's backup takes more memory than its whole machine is said to need |

## Known from reading, or from one run

- A thief of the hot key can forge an old import's claim, which bars a second import and a stop's history. One absent new member keeps the old shares from being erased.
- A copy of a pool's folder with the same payer can replace a waiting revocation, until the owner's folder sends it again.
- `pool vouch` lacks the guard of [S3514](../bugs/S3514.md). `doctor` passes [some broken routes](../bugs/L3511.md), and `reload` takes a node that refuses attestations.
- A seated liar can hold up a yes from `status --can-stop`: see [stops-and-seats](stops-and-seats.md).
- The leads of [reorged-records](cases/reorged-records/leads.md), [cuts-and-clocks](cases/cuts-and-clocks/leads.md), [power-and-tpms](cases/power-and-tpms/leads.md), [absence-rule](cases/absence-rule/leads.md) and [stake-forecast](cases/stake-forecast/leads.md) have more, and so do earlier entries here. This list is not complete.
