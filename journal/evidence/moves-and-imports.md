# The fixes to moves and imports: what was run

These are [C3400](../bugs/C3400.md) to [C3410](../bugs/C3410.md), and the review in [S1621](../bugs/S1621.md). The author, a model, ran all of it on four cores.

## The outside testers' cases, on real processes

Each passed once with its trigger, and once as a control.

| Case | Also run once |
|---|---|
| leaver-hands-over-alone | before the fork |
| hung-member-stalls-a-handover-for-good | beside a dead member; with a slow log |
| one-way-firewall-stops-a-moved-key | |
| dead-newcomer-cannot-be-replaced | |
| own-votes-are-called-a-doppelganger | with the beacon node down too |
| upgrade-erases-a-sighting: 0 of 2 keys sign | active at the import: 0 of 2 sign |
| leaver-that-stopped-serving-never-erases | |
| former-member-refuses-a-key-of-its-next-pool | |
| fetched-table-blocks-its-own-repair | |
| four-damaged-tables-are-never-mended | |
| dropped-import-silences-a-key: `pool status` exits 1, and names the epoch | |

With one operator on v0.4.0, each once: dead-newcomer-cannot-be-replaced passed beside an old leaver. leaver-hands-over-alone missed no vote of 34 beside an old newcomer, or an old member that stays. Beside an old leaver it missed 4, in epochs of two slots, and then signed on.

## The new tests, on v0.4.0

| Test | On v0.4.0 |
|---|---|
| `TestDrawnHandoversEnd` | 3 of 14 seeds fail, all moves of a leanXMSS key |
| `TestAHandoverEndsBesideOneFault` | all 5 cases fail. A first form of the reset calls, with a slow log, passed there, and was replaced |
| `TestAMemberThatComesLateToACheckKnowsItsCommitteesVotes` | 1 of 4 cases fails |
| the tests of C3406 to C3409 | all fail |
| those of the review, of a retired member's word, and of C3410 | not run |

With the fixes, 112 seeds of the drawn test pass. No member lies there, or runs an earlier release: only `model/waiting` has those.

167 drawn histories (`make histories PART=1/60`) found nothing. They have no member of v0.4.0.

## Changed tests

| Test | Change | Second reader, a model |
|---|---|---|
| `TestTheOpeningOfAQueuedValidatorBeginsWithItsDuties` | the stored sighting must name the later first epoch of the committee | agreed: stricter |
| `TestNoKeyFillsANewcomersDiskOrTakesItsProcessorForDays` | its agent gets an empty log keeper | agreed |
| `TestEveryConcernHasAFault` | the new concern names the test that shows it | none: a row was added |
| the mutant `next-pool-awaits-a-leavers-stop` | follows its line | agreed |
| the mutant `late-handover-gives-way` | survived, since a follower of f + 1 checks no proofs. It names a new test with one handover, and the old test stays | agreed |

## Costs

The drawn test and the five cases add about 80 CPU-seconds to the slow tests, and `model/waiting` 5. No duty's path has changed. A move of many keys was not timed again.
