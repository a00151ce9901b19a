# Accounts, automation and restores under faults

A model that wrote none of this code ran these checks on 2027-01-08, at edc677b0: real processes on `devnet chain`, five operators and twelve validators, on four cores of a busy machine.
They were not repeated after the fixes, each of which has a test.

## What held

| Promise | What was done | What came back |
|---|---|---|
| A kill loses no epoch, and counts none twice | Two `pool serve` on one folder, killed 120 times in 200 s, beside 50 reports and a replacement | Each report equalled one from a new folder of accounts. So did a restored folder's |
| An epoch that is not booked never counts as zero | The accounts on a full tmpfs, which then got room | `gaps`, and no payouts; afterwards the same report as from a sound folder |
| Dates and names | 16 odd spans and flags; a customer and a graffiti that are formulas | Clear errors, but for 432; both marked as text |
| A repeat pays for nothing twice | `plan`, `create`, `replace` and `exit --save-each` killed at several moments; two `create` at once; 36 readers beside them | Each key in one file of deposits; `busy`; no reader was refused |
| `--json` prints one document | 82 commands and groups with no folder, each with four command lines | All but bare `splitkey`, which prints its help |
| A file of settings works as people save it | 61 variants | 41 read alike, 14 refused with the cause, 5 changed on purpose or kept as typed, and 434 |
| A wrong index is void | `--first-index` with a taken index, and with swapped keys | Refused, by the command and by the chain |
| A restored operator is not current | Restored from before a replacement, with its peers paused, and restarted | It signed nothing until they were back. No slashing |
| A backup of 943b0e31 restores | Restored, backed up and restored again | Both shares each time |
| Own settings beside a member of 943b0e31 | `settings apply`, `migrate` | Both refused. `migrate --gone` was not tried |

`go run ./bench/accounts -seed 4301`, after the fix of 430: a year of 40,000 validators took 1.6 to 2.0 s.
The first report after backdating all customers took 2.7 s for one date, 10.1 s for twelve and 27.0 s for 365. The second took 3.6 s at most.

## What was found

| Bug | What | Test that failed before the fix |
|---|---|---|
| 430 | A validator that Izar had renamed, or that a node had left out once, was missing for good, with no gap | `TestAccountsFindOrNameAValidatorThatIzarHasRenamed`, `TestAccountsBookAgainTheEpochsOfAValidatorThatANodeLeftOut` |
| 431 | `--customers-from 0` after a change said `applied`, and changed nothing | `TestAChangeOfCustomersHoldsFromItsEpochOrFails`; this step was seen to fail on real processes only |
| 432 | An empty `--from` or `--to` meant the pool's whole life, also for payouts | `TestAReportCatchesUpAndWritesPayoutsOnce` |
| 433 | `--customers-from 20270101` made a customer who never began | as for 431 |
| 434 | Two encodings of one accent made two customers | `TestAFileIsReadAsPeopleSaveIt` |
| 435 | `pool log` to a full disk exited 0 | `TestACommandWhoseWordsAreLostFails` |
| 436 | Not fixed: given a valid and a void exit for one index, `pool broadcast --json` lists the valid one as both `sent` and `leaving` | |

Read, and not reproduced: if no member answers during a handover, the accounts take the log's earliest epoch for it, and keep that division among the operators.
