# Notices, spares, lists and the books

What was checked of [P3300](../bugs/P3300.md) to [P3314](../bugs/P3314.md), [W1427](../bugs/W1427.md) and [P1820](../bugs/P1820.md).

## Reruns

Each case that those files name, and repeat-succeeds-with-its-mandate-dropped, passed once on real processes, and once with its control, but for json-list-names-other-validators, whose script we do not have.

Each new test failed on v0.4.0's code, or for P3313 and P3314 on the code before their fixes, but for these:

- `TestASpareCountsAgainstFUntilTheGuardianAcceptsIt` and `TestADamagedFileOfDepositsCostsOnlyItsOwnKeys` call functions that are new.
- The line for `--customer` in `TestASecondImportSaysThatItChangesNoFeeRecipient` was not run on the old code.
- `TestAThiefThatSharesTheStoreGetsNoDeposit` passed at first, since it counted only fresh files. It now counts all, and fails there.

Of the three seeds of `TestDrawnHistoriesPayWhatTheChainsBooksGive`, one fails on v0.4.0.

118 variants of four lists, as spreadsheets and people save them, were read: 100 gave the clean file's result, 4 a change that was made on purpose, and 14 an error. Two of those errors, for JSON behind a comment or inside a Markdown fence, name the line and not the cause.

## Tests that changed

A second reader (a model) read each, and had no objection.

| Test | Change |
|---|---|
| `TestAnEarlierReleasesRevocationFailsIfALaterKeyIsLeft` | It demanded a success, under another name |
| `TestAStoredLaneFoldsAsItAlwaysHas` | It blanks the new note of dropped spares, by which no record is judged. The outcomes and all other fields stay pinned |
| `TestAListIsReadAsItsProgramKeepsItOrItsErrorNamesTheCause` | A title with a year above bare indices is now refused |
| `TestAHandoverThatNobodyShowsIsAGapAndNoGuess` | Its folder loses `tenures.cbor` with the certificates |
| `TestDrawnHistoriesPayWhatTheChainsBooksGive` | It loses or restores the store, by draws of its own, and allows the first folder no gap |

## Costs

A list of 40,000 validators is read in 0.8 s, as CSV or as JSON: one run each, on four busy cores. The old reader was not timed. The other costs stand in each bug's file, and none was measured.

## Not done

- A copy of the folder that shares the payer can still replace a notice, until the owner's folder sends it again. Until the hot key is replaced, a thief's plan in a shared store is ordered like a colleague's.
- No report of 40,000 validators was run. `TestTheFolderKeepsWhenEachResharingBegan` takes three, one at a time, through the same code.
- [P1823](../bugs/P1823.md) is as it was. Its fix needs a reader of each fork's state, and a simulated chain whose state roots are true.
- A thief of the hot key can still forge an old import's claim, and deny a validator its leanXMSS key. One absent new member still keeps all old shares unerased. No fix was tried, and no test is marked.
- Five leads on reorgs were only read by their finder, and not followed: a vouch that returns at its block, a repeated discard, a series of policies whose file goes once the head has it, a confirmation that is voided, and a shared store's notes after a dropped hot key.
