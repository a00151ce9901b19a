# The tests that changed with the work at full size

A model that wrote none of these changes read the difference in every test, scenario, judge and mutant from defaf691 to f18e33ec. It ran none of the old tests against the new code.
**No scenario, limit or seed of a fault test has changed. Seven checks are weaker.**

## Weaker

| Test | How | Why |
|---|---|---|
| `TestAKeyThatOnlyAnOldNoteShowsAsDealtIsNotImportedAgain`, now `...WaitsForItsHoldersUpgrade` | With all but one operator on this release, the import goes ahead with no flag | [The new rule](../decisions/no-override.md). The flag's pass is gone, and two more refusals are checked |
| The audit's `WrongLeaf` | At a reserve, one other member may have been down too, and preferences need not wait an epoch | [The new rule](../decisions/reserve-leaves.md). It now also finds a reserve beside a silent member. Its check for two uses is the same. It still excuses the blocks after two absences at once, so only `lab/virtual` holds the product to that gain |
| `TestALeafSignsOneMessage` | Five leaves are at hand where seven were, and two are reserves | The same rule. Beside an absent member a key has two leaves fewer |
| `TestLiarsNeitherLoadOurNodeNorKeepTheBlockFromIt` | The first slot beside two silent liars may take 102 ms longer | The first fellow's turn is longer. Each later slot must be 98 ms quicker than before |
| `TestASlotsGarbageSetsOffNoCollectionOfALargeHeap` | A start may have room for a quarter of the live heap, and had an eighth | The room now follows a slot's garbage. Its upper bound and the moment of a collection are new checks |
| `TestTheBudgetOfADuty` | It counts with the collector off, so it no longer sees what refills a `sync.Pool`, ours or net/http's. The budgets are the same, over counts that are up to 90 KiB lower | Its author saw it fail in one of 15 busy runs, at defaf691 too. The idle test has always counted so |
| The mutant `unjustified-proposal` | A test of `qbft` catches it. Nothing shows any more that the seeded simulation would | Its seed no longer did, and under one in a thousand does |

## Gone with their code

| Test | What stands in its place |
|---|---|
| `TestAStuckClaimIsReleasedOnlyOnTheOwnersWord`, `TestTheOwnersWordCoversNoLaterClaim`, one case of `TestNoReleaseIsSignedOfAClaimThatIsNotFinal`, the tail of `TestOneKeystoreIsNotImportedIntoTwoPools`, the mutant `claim-any-is-stuck` | They demanded the override. The mutant `claim-is-overridden` plants it |
| The marked `TestRiskSlashingGivesNoKeyASecondCommittee` | Stricter together: one of that name gives the real flag, and `TestAPoolWhoseMembersAreGoneKeepsItsClaim` kills the members and counts the shares |

## As strict, or stricter

| Tests | Change |
|---|---|
| The marked tests of M1161, M1852, M1901, M2222 and M2223 | Only the mark is gone |
| `TestTheOnlyRelayThatAnswersIsNamed`, now `TestOnlyTheRelaysThatAnswerAreNamed` | The same world. It counts 3, 2 and 1 ways, where it counted 0, 0 and 1 sole ones |
| `tbls`: reconciling, aggregates, products, lanes, constant time; `ifma`'s bounds | New signatures, with every case kept. Each set is now reconciled alone and in a batch, and the new code is covered |
| `FuzzHandedBlock` | It calls the functions that replace the parser, and bounds their memory as before. A malformed block now gets as far as our node. A new test holds the offsets to the library |
| `model/notes`, `model/chainlog`, `wire`'s pins and samples, `bench/grey` | More worlds, controls and cases. Every old control is still there |
| `TestAMemberThatRestartsAfterItsMarkSaysNoMoreInThatSlot` | Unchanged, it had stopped catching its mutant: the record that goes ahead kept the member silent too. It now also restarts from a copy without that record |
| `e2e`'s helpers | They print more on a failure |
| `engine`, `adversary`, `chain`, `beacon`, `sharedb`, `monitor`, `slashing/digest_test.go` | New signatures only |
| `lab/devnet` | A run that begins under Izar leads by one more slot. Its operators could start in the slot before the first, and then rightly refused that slot's block. We saw that too, with the earlier devnet |
| The mutant `voter-leaves-beside-the-dead` | A new test catches it. The old one is unchanged, but now passes without that rule too |
| The other mutants | They follow moved lines. `limit-from-the-store` and `limit-while-unplaced` begin at later seeds |

`TestRepeatedStartsAskAtABoundedRateAndTheLastIsCleared` is new, and its bound then rose by one question for each member, with the allowance that is kept for a start in a hurry.
