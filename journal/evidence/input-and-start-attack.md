# An attack on the fixes of input and of starts

**2027-01-08.** A model that wrote none of them tried to break the fixes in [missing-inputs](../decisions/missing-inputs.md) and [typed-input](../decisions/typed-input.md).
It read the code, and ran pools of four real operators on the simulated chain, with 943b0e31's programs beside the new ones. Nothing was slashed in any run.

## Found, and fixed

Each test failed before its fix.

| | What happened | Now | Test |
|---|---|---|---|
| 1 | A member excused a sighting, missed the check's second epoch, and saw the key live again. It took that for a vote that may be its committee's, so a liar and a member with a blind node could clear it beside a running client. 943b0e31 refused for good. It takes more than f faults, and the model let no verdict end a detection | The first sighting stands until a quiet epoch, and yields only to 2f + 1 verdicts | `TestAPostponedCheckKeepsItsSightingOverARestart`, `TestOnlyAThresholdOfVerdictsOutweighsASighting` |
| 2 | A witness forgot at each start that it had caught up, until its next vote. Two were restored one after the other, as the runbook says. After a later restart of all four, 0 of 16 duties landed | It saves that, as a vote would. The vote's model always had a witness that has caught up end its blank state | `TestWitnessesThatHaveCaughtUpStillCountAfterARestart` |
| 3 | With two lost logs the status asked for `pool resume`, which succeeded and changed nothing | It names `pool gone`, which ends the wait | `TestTheStatusNamesTheCureForTwoLostLogs` |
| 4 | `pool guardian --keys` turned 3 of 3 into 2 of 3 | A chosen threshold is kept, or asked for | `TestANewGuardianKeepsAThresholdThatWasChosen` |
| 5 | An import of Lighthouse's folder left out a key that its list has elsewhere. A Keymanager API's `ERROR` in capitals passed for a deletion | Both are refused | `TestKeystoresInClientsFolders`, `TestAHistoryInOtherToolsForms` |
| 6 | `doctor` said that a node takes 8 MiB after a proxy's 403 or 502 | A warning | `TestDoctorCallsNoSizeGoodThatDidNotReachTheNode` |
| 7 | `record --address` dropped the other addresses | They are kept, and `--no-other-addresses` drops them | `TestARecordKeepsTheAddressesThatItsCommandDoesNotName` |
| 8 | 1,020 imports of one key each all seated the empty operator | It gets the share that one large import gives it | `TestAnEmptyOperatorGetsAPartOfManySmallRequests` |
| 9 | `devnet` read `010` as eight, in flags and scenarios. `pool witnesses`, `gone`, `bar`, `cancel` and `--other-address` took no list with commas | As typed | `TestNumbersAreDecimal`, `TestALeadingZeroMeansNothing`, `TestAPoolsCommandKeepsWhatItDoesNotName` |
| 10 | A node's refusal could bring a key in a builder's URL into the operator's status | Masked | `TestANodesRefusalShowsNoKeyOfABuilder` |

## Still open

Two witnesses of four that lose their logs at once stop a committee whose members restart, until the guardian runs `pool gone`. 943b0e31 signed on by itself.
That is the price of the rule, and is now part of [M20](../bugs/M20.md), with an expected failure.

## Held

| Tried | Result |
|---|---|
| Vaults of a generated and an imported key, swapped between 943b0e31 and this build in both directions while the check was open, had detected a client, and had passed | Each build read the same state. The generated key signed throughout, and the imported one only after its check |
| One lost log, with all four restarted | They sign again by themselves |
| Zero pools, nil hooks and zero checks, by reading each use | None clears a key. Each way to learn a certificate leaves a generated or reshared key passed |
| An excused vote against the import's low watermark, by reading | It cannot be surrounded. A certificate from 943b0e31's command has too low a source for the excuse, and gets none |
| Own policies with later ones due, lists of keys, and two drafts that were signed apart | No field was lost, and the second draft was refused as stale |
| Some 30 odd numbers, addresses, durations and URLs, and histories that were empty, doubled, cut short, zipped or in UTF-16 | Each worked, or was refused with its cause. A zipped one is only called no JSON |
| A builder's query and auth data in `status`, `validators`, `doctor` and `scorecard`, as text and JSON | Not shown. The pool's log must hold them, and so must a draft, which the documents now say. A URL's path is shown, since the guardian signs for it |
| `pool broadcast` of one file twice, in one command and in two | Exit 0 |

The deposit queue, the pages' order and votes, and passwords with accents were only read.
