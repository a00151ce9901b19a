# A third attack on the chain's log

**2027-01-08.** A model that wrote none of the code had forty minutes. It first tested the doubts of [the second attack](chain-log-second-attack.md), and then attacked the migration.

**Result:** It found one new way to slash, [S170](../bugs/S170.md), so this attack does not count as one that found nothing. It found no way to lose a key. All four doubts were real.

## Findings

Each test failed before its fix.

| What happened | Now | What is left | Test |
|---|---|---|---|
| Restored folders migrated a second time, and their members voted for a key that the pool had stopped | An opening after other records needs the guardian's word | That word can be false, and a former guardian can give it | `TestARestoredPoolDoesNotMigrateASecondTime` |
| A migration from a stale folder made a revoked hot key the pool's again | It makes a new key, unless each witness that answers takes the folder's | Witnesses that all lack the notice | `TestAMigrationFromAStaleFolderBringsNoRevokedHotKeyBack` |
| A late rerun of `pool stop` exported a history under what others may have signed since, and said to start a client | The history covers the present epoch, and the advice is to stop whatever has run the key. Another pool's note fails the key | A pool with no claim and no note at hand may sign on unseen | `TestAStopReleasesAKeyForAnotherPool` |
| A folder that was copied while `pool create` waited wrote a second fresh deposit | `dealt-here.json` counts only under its own path and host name | A restore to the same path looks like a kill, and gets only the warning | `TestAFolderCopiedWhileACreateWaitsWritesNoFreshDeposit` |
| A vouch cleared a generation that the member's own log had ended | The command refuses without `--despite-switch`, and a switch that shows later takes the clearing back | A member with no view yet signs on a vouch | `TestAVouchIsRefusedWhileTheLogEndsAGeneration`, `TestAVouchDoesNotCoverASwitchThatShowsLater` |
| A node could send a mandate that it had seen in a quote | Random bytes of the same size are quoted | A claim that no earlier quote has covered is still quoted as it is | `TestAQuoteGivesTheNodeNoSealedRecord` |

## Real processes

Four operators, one imported key and the simulated chain ran on loopback. The programs of 943b0e31 made the pool, replaced its guardian, and revoked its hot key from a second folder.

| Step | Result |
|---|---|
| `kill -9` of all four, an upgrade, and `pool migrate` from two stale folders at once | Both end well. Before its fix, the revoked key then ran `pool resume` |
| The same from one folder, with `kill -9` after the quote, and a rerun | With that fix, the revoked key is refused, and the folder can stop the key |
| `pool stop`, and again two epochs later | The second history is higher, and comes with the warning |
| Every folder and the guardian's key come back from before the new guardian. `pool migrate` | Refused. No vote or block in seven epochs |
| The same with a false `--never-migrated` | The stopped key made 6 votes and 12 blocks in eight epochs |

## Tried by reading alone

| Story | What stops it |
|---|---|
| A member of the earlier release hands over for a far epoch, and is restored before it | That release hands over only for the next epoch, which each view shows |
| An unfinished move is handed over two epochs after the opening, before a view has that record | The old log shows the move. A short one gives no view of a lane with records |
| A pending share of the old log expires, since its reader lacks the entry | Such shares never expire |
| A remembered verdict is used for another record | It goes by the lane's word, or lies beside its own record |
| A spare node is on another chain, or behind | Each client checks the chain's id, and a spare needs a recent head |
| `payer --send-to` with a zero or mistyped address | The flag refuses zero, and a wrong checksum |
| A handover without finality | It needs the switch final, and its source justified |

## Not tried, and not read

No run had a fleet of both releases, a lying witness, a takeover, or lost finality. Vaults of c99aaf23 were not attacked.
Read with no finding and no test: `node/handover`, the guard's rules, `recovery`'s `clock.go` and `limit.go`, and `sharedb.Erase`.
Not read: the old fold's rules, `pool/logcopy` and `store`, `sharesync`, the slashing store, `recovery`'s catch-up and `nodeclock.go`, the contracts, and `eth/execution`.
