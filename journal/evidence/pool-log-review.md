# A review of the pool's log

**2027-01-05 · commit e0e84b2 · holds**

**Result:** The review found no way to slash a validator within the stated assumptions. Thirteen findings are fixed, each with a test. [What is left](#left-as-it-is) is listed.

A reviewer who wrote none of it tried to slash, lose, stop and steal a key. The review began at 2088df1.
It read all of `internal/keys` but `migrate`, the log keeper, the key manager, the writer, the coordinator, the store and the pool's commands.
It held that code against the design's rules, wrote attacks on real key managers and log keepers, and used the real commands.

It found three ways past the delay's safeguard, two to misuse the guardian, and several to lose or stall a key.

## Findings

Each test is in `internal/pool/coordinator`, unless its row says otherwise. Each failed before its fix, with the words shown, but for the last of finding 1: that one uses a field which the fix added.

| | Attack | Before | Fix | Test |
|---|---|---|---|---|
| 1 | A thief of the guardian, with two witnesses of four, admits its operators on a branch that one honest witness holds. On the pool's branch it may retire that witness | "the status shows 0 waiting mandates"; nothing could be cancelled; the honest witness voted | The pool asks every operator, retired ones too. It fetches each mandate that waits there, checks the guardian's signatures, lists it, and can cancel it | `TestAnAdmissionOnARivalBranchIsShownAndCancelled` |
| | With no operator of its own, it shows the pool a later takeover and cancels that. The pool's copy then refuses the earlier one | "the status does not show the takeover"; all four witnesses endorsed | the same | `TestATakeoverBehindACancelledOneIsShownAndCancelled` |
| | Its two witnesses say that the whole delay is left | read in the code: the status took the third answer of four | The status also gives the soonest end | `TestTwoLyingWitnessesDoNotHideThatTheDelayIsEnding` |
| 2 | A thief of the hot key opens connections with that key and the reader key, until the pool's are closed | `pool hot-key` reached 0 of 4 witnesses | The host with the most connections loses one. A closed reader leaves the queue, and an offer of false takeovers ends at the second | `TestACrowdOfConnectionsKeepsOutNoNewHotKey` |
| 3 | One holder of a guardian key, or whoever can write to the folder, swaps a file of mandates. The owner runs `pool apply FILE --guardian` | a policy and an exit were signed unseen, and carried out | `pool apply` signs nothing in a file | `TestApplySignsNothing` |
| 4 | A resharing leaves three holders, which a thief of the hot key can arrange. One claims its share, and neither signs nor deals | no exit and no replacement, though all four old shares lived | An exit tries each held sharing. A member that fails to deal counts as silent, so the generation before deals again | `TestOneLiarBlocksNoExitWhileTheOldSharesLive`, `TestOneLiarBlocksNoReplacementWhileTheOldSharesLive` |
| 5 | An import is interrupted after its entry, and one member dies. Or a thief of the hot key fills its list of watermarks | "its import is unfinished", or "too many watermarks", at every try | An import's certificate takes a threshold of receipts. A full list leads to a new dealing | `TestAnInterruptedImportOutlivesOneMember`, `TestAThiefsWatermarksBlockNoImport` |
| | A thief of the hot key logs a false sharing for an import, and one member dies | "it takes 4 of the 4 members", at every try | `pool import --without` deals again to the rest | `TestAnImportThatAThiefHasSpoiltIsDealtAgainWithoutADeadMember` |
| 6 | The guardian was stolen and replaced. Members are restored, one at a time, and the thief asks each before its peers reach it | all four signed an exit for the replaced guardian | The vault remembers a change of keys. That alone failed with an old vault. So a member also catches up with f + 1 fellows before it signs an exit | `TestARestoredMemberObeysNoReplacedGuardian` |
| 7 | A copy of the folder has no store and no deposits. Three members are silent, and the fourth lies or has lost its disk | the status advised `pool discard`, which gave up the live key: "0 exits, want 1" | Giving up never rests on the word of f members | `TestOneMembersWordGivesUpNoKeyWhileTheOthersAreSilent` |
| 8 | An unused draft has left `pool.next.vault` in the folder, which is then stolen | `pool hot-key` named the key that the thief had | Each run makes another key, unless a waiting takeover names the last one | `TestANewHotKeyIsNotOneThatLayInTheStolenFolder` |
| 9 | A thief of the hot key logs a funded key under a new ticket. Or a member dies between a new key's entry and its certificate | `pool discard` passed the ticket over, and every later `pool replace` failed | `pool discard` gives up both | `TestAnotherTicketWithItsKeyCanBeDiscarded`, `TestANewKeyThatADeadMemberLeavesUnfinishedCanBeDiscarded` |
| 10 | A thief of the guardian orders a resharing of a key that was given up. That gives its retired members a seat again, so they can endorse a takeover | "a takeover may name the retired operator at once" | The log refuses that order | `TestAKeyThatWasGivenUpGivesNoRetiredOperatorASeatAgain` |
| 11 | A thief of the guardian deals an old generation again, whose members have left and are now its own | the log took the mandate | The log refuses once a threshold of the list has left. [safety.md](../../docs/safety.md#what-a-thief-can-do) has what remains | `TestAnOldListIsNotDealtAgainOnceAThresholdOfItHasLeft`, in `keys/poollog` |
| 12 | A thief of the guardian logs two made-up generations. A late certificate then stored a limit in the past, so the next handover skipped rule 6 | read in the code. The fix came before its test | Such a share is marked as superseded, and gets no limit | `TestMadeUpGenerationsGiveAMemberNoLimitThatSkipsRule6`, in `node/keymanager` |
| 13 | The second entry of a new guardian is locked before a new hot key is named, and so voids that key's notice | the replaced hot key counted again | An operator that has seen this obeys no hot key, until the new guardian names one | `TestAChangeOfGuardianBringsNoReplacedHotKeyBack`, in `keys/poollog` |
| 14 | Some 16 addresses crowd out the reader key at every operator, and so hold up a notice | the command failed, and left nothing to send | The command leaves the signed notice in a file. One operator takes it with `splitkey hear`, and passes it on | `TestARunningOperatorTakesANoticeFromAFile`, in `cmd/splitkey`. `TestNoticesInAFileReachEveryWitnessThroughOneOperator` uses what the fix added |

Findings 1, 4 and 7 have one cause: the pool took its own copy, or one member's word, for the truth.
The fix of finding 6 has a price. A member that has had no link to f + 1 fellows since its start signs no exit.

The file of finding 14 left three things open: a flood delayed a notice until a person had carried it, hid a waiting mandate, and held up a takeover.
We thought that no fix lay within the connections, and were wrong. [A pass](../decisions/passes.md) closes all three.

## Left as it is

These were read in the code. None was shown to slash a validator, or to lose or show a key.

- **`pool guardian` does not prove that anybody can open the new keys.** A mistyped key is now refused by its checksum (`TestAMistypedGuardianKeyIsRefused`, which failed before). The new keys could sign the mandate too.

## What held

This part is from reading and from the authors' tests, not from new attacks.

- **The vote** follows its seven rules word for word. A witness saves before it signs, and a vote names its phase, its round and an entry that is chained to one pool's id.
- **The hot key alone** gets no deal: a dealer seals only to a request that a mandated member has signed. Made-up share keys fail at the receipts. A false watermark costs one epoch.
- **A former member** signs exactly the logged watermark. Its limit never rises, and goes by pool, key and generation. A clock or a node that disagrees with the watermark means a refusal.
- **Another pool** with the same operator, ids or public key moves nothing. Sharings, handovers, limits and mandates all name their pool.
- **The reader key** gets no vote, and can bring only what the guardian or the witnesses have signed.
- **A replayed mandate** no longer follows the last one. A replayed hot key or takeover has too low a number.

## As a new user

Six operators ran as real processes, by [the pool's page](../../docs/pool.md), with a delay of 90 s.
The commands got too few operators, a doubled record, a file that was no mandate, a late policy, no guardian, and no running witness. Each said what was wrong.
A `refresh` was interrupted and a `replace` was killed, with one operator dead. `pool resume` and a second `replace` finished both.
Two commands in one folder were kept apart by its lock. A store of random bytes was refused with advice, and a deleted one was fetched again.

One message misled: an operator whose admission still waited was called unknown, with the advice to add it. The message now says that it waits.
