# The start check, the keeper and the migration, at c46c7d24 and bf0c306b

## Finds

| Script | Kind | Gap in | Runs |
|---|---|---|---|
| `rescue-hides-a-move` | slashing | M161, S544 | 2 of 2, in two variants |
| `rescued-witnesses-lease-a-halted-key` | a halted key signs | S544, M161 | 2 of 2 |
| `peer-back-on-v0.3.0-stops-plans` | missed duties | the narrowing of S578 | 2 of 2 |
| `only-queued-keys-wait-for-migration` | missed duties | M547 | 2 of 2 |
| `vouch-outlasts-a-restart` | broken promise | M512 | 2 of 2 |

Each control passed, in one run.

## What held on real processes, in one run each

| Fixes | Trial |
|---|---|
| M512, the wait for tokens | `upgrade-and-restarts.py`: two of four operators leave v0.3.0 and miss nothing. One on v0.3.0 stops. Restarts and crashes of up to all three others then cost at most a slot, and a pause of 4 s costs three slots of 2 s |
| The same before a migration | `--v2`: a rolling upgrade from v0.2.0 misses nothing. The same faults cost as above. A migration with one witness `--gone` misses nothing |
| S544 | Holders of a halted key that are cut off from the witnesses, and have an execution node, stop |
| M161 | A rescue replaces all four witnesses. Holders of a move that it left out, which were off and return with their links, sign nothing |

Only read: S515, S578's double vote, S962, W511, W513, M514, M185, M250, M942, M990, M14, S550, W549 and M180.
Only their entries were read: W548, M162, M422 and X941. At c46c7d24 no entry had a number from 1000 to 1079.

## Leads

- Seen once: a returned holder of a move that the migration left out shows "Validators 6", does no duty, and has no warning about that.
- `keepsPass` compares a plan's generation and not its pool. After a stop and an import into a second pool at the same operators, a vault that alone goes back may keep a pass by the second pool's plan, until it has a view.
- A worker of v0.3.0 under a new keeper hands over without raising the keeper's epoch. The page's seal shows that only if it also writes a plan.
- `Page.wasAway` seems never to be cleared, so one stall makes each later worker of that keeper wait for tokens.
- `endorseRescue` does not look at `awaitsTakeover`, as `standingFor` does.
- M180: upgraded witnesses that missed a takeover, and have keys of their own in use, may pass restored members on v0.2.0 while the new witnesses are out of reach.
- An opening that is announced and never sent ends a witness's standing for members on v0.2.0 for good.
