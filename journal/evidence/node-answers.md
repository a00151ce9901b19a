# A node's answers, claims and policies: what was run

All of it ran on four shared cores, against the simulated chain. No real client ran, and neither did `make interop`. The testers and the second readers are models.

## The testers' cases

Each passed on real processes, with its trigger and in its control. Each ran once, just after its fix. Four ran again, both ways, once a head's payload needed its event too: the first, the claim's, and those of Grandine's log and the slow envelope.

| Cases | Bug |
|---|---|
| `unexecuted-payload-vouches-for-a-false-log` | [S3100](../bugs/S3100.md) |
| `optimistic-rival-block-gets-the-votes` | [M3101](../bugs/M3101.md) |
| `late-payloads-keep-grandines-log-unread`, `withheld-checkpoint-payload-blinds-nimbus`, `slow-envelope-keeps-the-log-unread`, `healthy-grandine-is-called-unusable`, `doctor-calls-an-executing-grandine-optimistic` | [M3102](../bugs/M3102.md) |
| `lying-node-hides-a-claim` | [S3103](../bugs/S3103.md) |
| `former-recipient-is-paid-after-any-restart` | [M3104](../bugs/M3104.md) |
| `policy-names-an-epoch-that-it-missed` | [P3105](../bugs/P3105.md) |
| `ignored-block-counts-as-imported`, `one-node-error-bars-all-fellows`, `node-outage-bars-honest-fellows` | [M3109](../bugs/M3109.md) |
| `old-first-node-costs-a-forks-first-slots` | [M3110](../bugs/M3110.md) |
| `stop-misses-a-claim-that-a-reorg-gave-away`, which still showed after the first form of its fix | [P3112](../bugs/P3112.md) |

## The new tests

Each test of a fix was seen to fail on the old code, or with the fix taken out. The drawn test of the judge needed a shim of three lines for 271d28d6. Its Teku came later, and counts an unexecuted payload if the rule of the event is taken out.
There are three exceptions. Doctor's second try has only its case. The count of fellows that date a fork has no old code. And the old courier passes `TestAFalseBlockThatTheNodeDoesNotRefuseBarsItsSender`, since it barred for any error.

The lab's Nimbus now doubts a finalised block without a payload, and each dialect serves an envelope by root. Lighthouse's flag by slot, a rival block and a 202 for a false block are only in the unit tests' nodes.

## Changed tests

| Test | Change | Second reader |
|---|---|---|
| `TestRealTekuRefusesARepeatedEnvelope` | tells the log's requests by their form, since those now go by root too. The bound is the same | yes |
| `TestTheExcuseForOneBlocksPayloadCoversNoOtherHeader` | sets the new record | yes |
| `TestABidCountsOnlyOnceItsOwnPayloadIsValidated` | also demands the head's event | yes |
| `model/proofs` | has optimistic blocks under Gloas, and three more controls | yes |
| `tbls/bulk_test.go`, `TestLanesChangeNoProductOfPairings`, three lines of the lanes' bounds | deleted with the code that they tested | yes |
| the fake node of `latenode_test.go` | refuses a false block with `ErrBadBlock`, in place of the text "status 400" | yes |
| the lab's `SetClaim` | hashes each block anew, so that a proof shows the claim | yes |
| `TestABlockLandsAfterAnOutageThatCostItsPreferences` | has lost its mark | yes |
| the mutant `claim-final-for-want-of-state` | plants its bug by a return, since it now looped | yes |

`TestAnOperatorCountsItsRightVotesAsTheChainLaterShows` failed on two more requests for headers. The product was changed, and not the test.
