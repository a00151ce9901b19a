# A fourth attack on the chain's log

**2027-01-08.** A model that wrote none of the code had under half an hour, mostly for the migration.

**Result:** It found a new way to lose a key, and one to leave a key with no exit. So this attack does not count as one that found nothing. It showed no slashing, but a missing doubt that leads towards one.
All three are in the moves and stops that the old log left without a certificate. The earlier release had gates before finishing those, and the migration had not carried them over.

## Findings

Each test failed before its fix. The model has none of the three.

| What happened | Now | Test |
|---|---|---|
| [L175](../bugs/L175.md): the migration finished a stop with no keystore, and all shares were erased | It asks for the keystore | `TestAMigrationErasesNoSharesWithoutTheKeystore` |
| [L176](../bugs/L176.md): a certificate turned up after the draft, and its key could neither move nor exit | The lane backs it | `TestACertificateThatTurnsUpAfterTheDraftStillCounts` |
| A former member showed a certificate that the log lacks, as after a takeover. The command raised no doubt, and ordered a second handover, which restored members would give. The test ends at that order | A doubt, and no handover even if it is accepted | `TestAFormerMembersHandoverToOthersPutsAnUnfinishedMoveInDoubt` |
| [L177](../bugs/L177.md), which the third attack had left: a restored folder writes a deposit again | A mark that no copy keeps | `TestAFolderRestoredToItsOwnPathWritesNoFreshDeposit` |

One lying former member can now keep an unfinished move from being finished, as one new member could before. That key can then only exit.

## Real processes

One story ran on loopback, after the fixes only. The programs of 943b0e31 made a pool of five operators. `pool stop` and all operators got `kill -9` as soon as one had the stop's sharing in its log, and all then upgraded.
`pool migrate` refused, and four members had their shares. With `--finish-stop` it migrated, `pool stop` exported the history, and the shares were erased.

## Tried by reading alone

| Story | What stops it |
|---|---|
| `--gone` names a live witness of the earlier release | It is one of at most f, and a vote or a clearing takes 2f + 1 |
| An old member's plan stands for its view | The restored member still needs its own view, which shows the switch |
| A vault is one entry ahead | An honest signer of the end is locked on that entry, which raises a doubt for a move or an import |
| A stored verdict serves another record | It is kept under the lane's word, and beside its own record |
| A spare node lags, or contradicts the first | A lagging reading changes nothing, and a contradiction ends all views |
| The rehearsal passes what a handover must not | `Judge.accept` checks the floors and the limit again |
| ML-KEM is downgraded on the path | Each side offers one group, by the version in a signed hello. A dealer seals only to an X-Wing key |
| A pending share is dropped, or an old one erased, on one node's word | The first takes 2f others with the same final word, and the second every successor's proof |

## Doubts with no test

Each has since got one: [S181](../bugs/S181.md) is open, and [L182](../bugs/L182.md) and [S183](../bugs/S183.md) are fixed.

- An accepted key whose move was certified can be slashed by restored former members, with no further move. The advice named only moves, and now names both.
- A lock on a new key's first sharing raises no doubt. If a paused command of the earlier release delivers that entry after the draft, members that have not upgraded may sign a deposit for a key that the lane lacks.
- The earlier release refused imports while a takeover might have dropped unseen entries. Nothing does after the migration.

## Not read

The old fold's `apply.go` and rule; `pool/logcopy` and `store`; `eth/execution` and the contracts; `node/dealing` but for its expiry; `sharesync` but for its proofs; `core/recovery` and `core/slashing` but for the start check. No run had a real takeover, a lying witness or lost finality.
