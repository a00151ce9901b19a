# The fixes numbered 500 to 559

All finished runs used a build from before the fixes S509, M510 and S546.

## What held, in one run each

| Fixes | Trial |
|---|---|
| S503 | Restored former members that import a fresh slashing history, their own or a new member's, get nobody slashed |
| S532, X534 | Three members on v0.2.0 sign after the migration and after one restart. They then upgrade, restart together and refresh |
| S532, P506, W531 | A pool that v0.3.0 has migrated signs and refreshes beside a peer on v0.3.0. Its halted key stays halted. A repeated `pool migrate` warns until it has a dead end. `verify` passes |
| L533, X534 | The first of two drafts of a migration is signed and applied, and keys then move |

## Finds

| Name | Evidence |
|---|---|
| queued-key-waits-for-migration | Repeated, with a control |
| migration-silences-old-members | Repeated, with a control |
| repeated-migrate-keeps-revoked-key | The message twice, the thief once, no control |
| dead-end-forgotten-at-restart | One slashing, no control |

## Not tried

- Only read: S500 to S502, S504, S505, P507, P508, S509, M510, S530, P535, M536, W537, X538, P539, W540, S543, S546, and `--finish-stop`.
- An exit of a key whose halt is in the vault.
- `vouch --despite-switch` beside an execution node that is stuck before the opening: `showsHalts` takes a reading of any age.
- Members that sign on an island with their own beacon node keep their watermark fresh, so their pass may never lapse.
- A pool that v0.3.0 has migrated, with an offline guardian: `migrateAgain` writes no draft, so it may have no way to a dead end.
- A migration by `--transactions`, and a reorg of an opening that halts a key.
- `pool stop` after a refused and then repeated import may report a stale doppelganger.
