# The last check of the arithmetic, the stores and the pool

A model that wrote none of this code checked what had been added since defaf691 and that nobody had tried, and then the promises on keys, pools and upgrades. It had three cores of an AMD EPYC with IFMA.
**It found nothing that can slash, loses data or gives a wrong signature.** It fixed one flaw of the slashing store that no operator reaches today.

## The BLS arithmetic

The tests are in `internal/base/tbls/drawn_test.go` and `bulk_test.go`. Their oracle is blst's public functions. All that has lanes ran with and without them.

    go test ./internal/base/tbls -run 'TestDrawn|TestKeysInBulk' -batches 400 -batch-seed 7501 -bulk 20000

| What | With | Result |
|---|---|---|
| Reconciling, 400 batches of 1 to 70 sets, and 400 more on seed 7502 | committees of 4 to 13, with and without convicts; partials that are equal, opposite, infinite or no point; errors of each small order, which cancel within a set and across the batch | a set fits just if it is true, and then has the true signature |
| Signing, 800 batches of up to 83 keys | keys at the comb's edges, one key in many lanes, and its negative | blst's bytes |
| Aggregates, 800 | keys and sums off their subgroups or at infinity, errors that cancel, swapped messages, domains of up to 256 bytes | blst's verdict |
| 20,000 hashes, and 60,000 keys | every flag, x over p, each small order | blst's points and verdicts |

Four bugs were planted in `recipe.c`, `comb.c` and `bulk.go`. One survived the first form of the tests: an infinite partial taken into the affine path. Each batch that had one had also had another reason to leave that path. The draw now makes such a set by itself, and all four are caught.
Not tried: the few field elements for which `MapToCurve` divides by zero. No message is known to give one.

**Timing.** [A test](cases/record/timing_test.go.txt) timed one fixed key against drawn ones, in drawn order, 20,000 times a cell. Each cell is Welch's t, and over 4.5 counts as a difference.

| The fixed key | The comb | The wide comb | The lanes | blst | Double and add, as a control |
|---|---|---|---|---|---|
| 1 | 1.1, 0.2 | 1.1 | 1.1 | 5.1 | 261 |
| with no digit set | 0.4, 0.6 | 0.6 | 0.7 | 1.7 | 2.2 |
| a drawn one | 0.4, 1.1 | 0.1 | 0.5 | 0.8 | 2.8 |

So our code shows no difference. The method is coarse: its control, with 2,000 samples, shows only for the key 1. Valgrind's check of `comb.c` and the check of the lanes' machine code are the finer ones. We did not follow up blst's 5.1.

## The store, the fold and the start

| What | Check | Result |
|---|---|---|
| Records ahead, and lowest sources | `TestRecordsAheadChangeNoAnswerAndLoseNothingAtAnyPowerCut`: 1,500 walks of 400 calls. A second guard writes nothing ahead, and must give the same answers. The power is cut before each operation of the disk, which also fails now and then | **one flaw, fixed**: see below. Two planted bugs are caught |
| `poolstate.Steps` | `TestDrawnLanesGiveAnInterruptedReaderTheStatesOfAPlainFold`: 40 lanes with bad proofs, verdicts out of order, a source that fails, and a reader that stops and remembers | the same snapshots. Of two planted bugs it catches one. The other, a verdict remembered on a wrong guess, is for the older test |
| The start check's pacing | [stalls.yaml](cases/record/driver/scenarios/stalls.yaml): 40 real operators all stall, at several places in an epoch | 2,824 of 3,240 duties landed, and in each slot as many attestations as on v0.3.1. A stall that is noticed costs the next slot at most, and no epoch. Hundreds of peers were not tried |
| A stopped import's share | [dropped.py](cases/record/driver/dropped.py), on real processes, with a dead member and one restored from a backup that has the share | all four drop it, none before the stop. The key then votes in a second pool with the same members |
| The seats that are built ahead | by reading, and its own test | A change of the vault makes a new `Contents`, so older seats are never used. An erasure before the folder is handed over still signals, and the seats go. Freed memory is not wiped, as safety.md says |

**The flaw.** The store remembered each record that had gone ahead until a later slot's did. If a validator then adopted another plan and the first again, the entry equalled that record, and `Commit` wrote nothing. The disk kept the second plan. No watermark could be lost so, and a poll ends with its first adoption. The store now forgets a key's record once any other entry follows it.

## Stored data of each release

[releases.py](cases/record/driver/releases.py) has the real programs of v0.1.0, v0.2.0, v0.3.0 and v0.3.1 make nine keys, import one and replace a member, and kills them in mid-epoch. For each release:

- This release lists the same seats from five vaults, and exports the same history from four stores. Three stores have each key's last vote.
- The old backup restores every seat, and `verify` passes the old files.
- The first two pools are refused without `--accept-downtime`, and migrate.
- All ten keys vote with either of two members dead, so each share of each member signs. They vote again after a refresh, and nothing is slashable.

## The promises on keys, pools and upgrades

[The driver](cases/record/driver/README.md) records commands, requests and submissions under faults, and judges them by rules of its own.

| Run | Jobs that ended | Commands | Requests | Faults | Submissions | Eligible attestations, and blocks, missed | Breaches |
|---|---|---|---|---|---|---|---|
| first, of 9c2a9575 | 27 | 1,987 | 5,529 | 140 | 11,709 | 0 of 3,480, and 1 of 700 | three, below |
| repeat, of c37c2f30c | 15 | 1,005 | 2,319 | 55 | 4,773 | 0 of 1,867, and 0 of 294 | none |

The counts are those of the random jobs, and the repeat drew them from the seeds 7562 and 7563. It had `wide`, `upgrade`, all four releases, `dropped`, `thresholds`, `two_pools`, `in_place`, `delegation`, and `manual.py`'s `api`, `owner`, `operator` and `life`.
`absences`, `vaults` and the stalls ran by themselves on the same product code. No job of `known.py`, `deep.py` or Izar ran. The disks were in memory, so only `thresholds`, which makes fsyncs fail, tested those. [The promises](promises.md) have a row for each verdict.

The first run's rules reported three breaches:

| Job | Seen | Verdict |
|---|---|---|
| `upgrade` | an import still failed at the end | The driver had ended with two of its members on v0.3.1, which the changelog says is refused. It now finishes the upgrade first |
| `terms` | four payouts asked whose a fee recipient is | As documented, where two customers have had one. The rule now allows that one refusal |
| `wide` | in one of 2,062 readings the pool said that an operator had no beacon node, with no such fault | Not traced. The cores were 89% busy, one process is every node's proxy, and another operator missed the same slot |

`fleet-in_place` first failed in its set-up, which had v0.3.1's pool program order keys from upgraded operators. It now upgrades the pool first, as the changelog says. `rest-machine` needs `helm`, and did not run.

## Second readings

| What | Verdict |
|---|---|
| [M424](../bugs/M424.md) has no cure | **Only for the fees.** A block whose envelope is never signed pays nobody, and earns its consensus reward |
| [M2340](../bugs/M2340.md) has no cure | **Not shown.** Its two runs differ in the chain's votes for the newer block |
| [M95](../bugs/M95.md) and [M200](../bugs/M200.md) are not cured by signed offers or hashed receipts | Sound, on paper. Neither claims that no cure exists |
| [M2700](../bugs/M2700.md)'s fix | Sound, by reading. The outline's own checks come first, and hearsay needs an honest vote. The outline has the body's hash, so no third member can get a leader blamed |
| [M2720](../bugs/M2720.md)'s fix | Held in virtual time. We guessed that jitter would pass for a queue, and keep the liar's rate. With up to 10 ms of it the honest connection still had 91% of the link |

### Tests that have changed from 9c2a9575 to c37c2f30c

No test, scenario or mutant was deleted, and no scenario, mutant or rule of the audit changed.

| Test | Change | Verdict |
|---|---|---|
| `TestOnlyTheVeryDefinitionThatWasVerifiedIsSparedItsFoundersSignatures` | ignores a new result | as strict |
| `TestAPoolThatRestartsOnACrowdedNetworkLosesOnlyThatSlot` | its set-up has moved into a function | as strict |
| `TestTheLimitsListExactlyTheMarkedBugs`, `TestTheREADMEListsTheSameBugs`, `TestEachListedBugHasItsEntryInTheJournal` | a marked bug may also stand under "What no program can cure", and then under the README's limits | as strict: each mark still needs its row, its line and its file. No test says which of the two lists is the right one |
| `TestEachTagKeepsItsLayout`, `TestReferenceOfFormats`, `TestReferenceOfTheAPI`, `e2e/upgrade_test.go` | a message, a page's text or a comment | as strict |
| `uplink_test.go`, `trailing_test.go`, `reserves_test.go`, `profiles_test.go`, `tracker/peers_test.go` | only new tests | as strict |
| `.ci/run`, `make interop` | the seeds run in an earlier phase, and interop has two halves | the same work |

The driver's three changes above had no second reader. Nor had the removal of its tour `upgrade`, which wanted duties beside v0.2.0, as this release no longer promises. `releases.py` has its other checks, but not that a migration and a resharing are refused before the operators have upgraded.
