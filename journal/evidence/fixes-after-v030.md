# What the fixes after v0.3.0 cost

**2027-01-09 · commit 638036fa · holds, but speed was not measured**

**Result:** The programs gained 10,473 lines and lost 3,195. The tests, the lab and the models gained 9,468. No version of the links, the steps or the fold rose. Each bug's file has its own cost.

## Formats

| What | Change |
|---|---|
| The lane | A migration ends in a void record, [the epilogue](../decisions/epilogue.md) |
| Links and steps | A keeper's token, a field for a sighting, and the steps `list-dropped` and `offer-old-log` |
| A backup | It has the old log, so v0.3.0 cannot restore one of a migrated pool |
| A pool's folder | `ordered-here.json` and `receipts.json` are new. Drafts, sheets and handovers have new optional fields |

## Availability

- An idle committee of an unmigrated pool [waits for the migration](../decisions/before-the-migration.md). So does a key that becomes active during the upgrade: [M547](../bugs/M547.md).
- A start after a hung worker counts as a reboot.
- One unreadable log holds up its operators' imports for other pools.
- An operator asks for its node's sync status again before it signs. Beside a slow fallback that can lose a late block: [M741](../bugs/M741.md).
- Each reading of a lane makes one more call, and each save of the vault reads it back.

Four operators with 64 validators upgraded from v0.3.0 one by one, three times, and missed 0 of 832 attestations. `storm.yaml` has not been run beside v0.3.0.

## The cases of slashing and loss

Each script ran once at this commit, on a busy machine. SHOWS means that its bug is open.

```text
SHOWS        ledger/dead-newcomers-strand-a-key (112 s)
SHOWS        ledger/stopped-key-signs-after-restore (112 s)
passes       core/hang-during-start-is-proven (124 s)
passes       keylife/draft-of-saved-exits-sends-them (48 s)
passes       ledger/stale-node-is-believed-for-good (101 s)
passes       ledger/tar-of-live-vault-is-damaged (66 s)
passes       slash/forked-log-passes-opening (85 s)
passes       slash/halted-key-signs-after-outage (160 s)
passes       slash/hung-worker-failover (160 s)
passes       slash/old-import-gets-no-claim (116 s)
passes       slash/old-program-after-migration (124 s)
passes       slash/passed-check-outlasts-migration (128 s)
passes       slash/shared-node-stale-state (136 s)
passes       slash/takeover-hides-move (108 s)
passes       slash/true-vouch-revives-halted-key (164 s)
passes       slash/unmigrated-restore (100 s)
passes       slash/vouch-without-view (128 s)
passes       stress/removed-run-folder-unlocks (60 s)
passes       suspects/dead-second-import-drops-history (132 s)
passes       suspects/discard-misses-killed-import (44 s)
passes       suspects/migration-draft-erases-last-shares (187 s)
passes       suspects/migration-revives-revoked-hot-key (38 s)
passes       suspects/snapshot-repeats-fresh-deposits (49 s)
passes       suspects/unread-log-admits-second-import (120 s)
passes       suspects/workerless-keeper-proves-stale-disk (208 s)
passes       tools/all-restored-after-migration (76 s)
passes       tools/deposit-for-halted-key (56 s)
passes       tools/founders-gone-operator (123 s)
passes       tools/founders-gone-pool-folder (80 s)
passes       tools/halted-key-old-members (36 s)
passes       tools/halted-key-restart-before-final (136 s)
passes       tools/halted-key-vouch-after-leaving (132 s)
```
