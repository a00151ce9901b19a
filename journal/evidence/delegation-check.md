# A check of the delegated key and the API

A model that wrote none of this code read it against the manual's promises, and then ran what follows.

## Found and fixed

Each test failed before its fix.

| Id | Fault | Fix | Test |
|---|---|---|---|
| S464 | [S420](../bugs/S420.md)'s fix had a gap. Logs load in the background, and a vouch in that time had a halted key attest | the operator refuses a vouch until the engine has the halts | `TestNoRestartRestoreOrVouchRevivesAKeyWhileItsLogLoads` |
| W462 | With a job's file lost, its idempotency key and another body were "done" with the first body's deposits, even for another address. A larger count handed the old deposits out again | the note of an order covers the whole request | `TestARequestsNameGivesNoDepositsToOtherTerms` |
| W463 | `pool top-up` with no keys funded a thief's committee, once the thief had put its key on the chain | such a key must be named | `TestATopUpOfAllFundsNoKeyOfADelegatedKeysThief` |
| M461 | Auto-replace got the folder only when no job was queued | the two take turns | `TestAQueueOfJobsDoesNotStarveTheAutoReplacer` |
| W460 | Each creation gave the verdict `bad` until it was final | a key with no certificate and no stake is `new` | `TestAKeyThatIsStillBeingMadeRaisesNoAlarm` |

Reading found no fault in the fold of delegations and own policies, in their snapshots, or in a member's check of an exit.

## Drawn histories

At 86de91b1, before those fixes: 270 of a stolen delegated key from seed 900,100,001, and 1118 of all kinds from seed 46,000,001. None failed.

## Real processes on loopback

Five operators, after all fixes but S464's. Three idempotency keys were posted 12 requests at a time, 84 in all. Meanwhile the service was killed five times, one operator's keeper was killed, and one worker was paused.
All five kills came before the first order was sent. Later steps are covered only in virtual time, and by `pool-life.sh`.

| Promise | Seen |
|---|---|
| Nothing is made twice | 3 jobs, 30 validators in the log, 30 different deposits in the answers and 30 in the files |
| Nor by a restored folder, from before the jobs or from their middle | still 30. Five repeats failed with `ordered_elsewhere`, and one gave the same bytes as before |
| No answer without the token | 401 from all 7 routes, with no token, an empty one, a longer one, and the right one as a password |
| No false alarm | no verdict `bad` |

With six jobs queued and a policy of 10 s, a dead operator's replacement began after 158 s, behind all six. After the fix it began after 28 s, behind one.
The first run had one slow job, which failed. Its member died between the order and the dealing, and no repeat can finish such a job while that member is gone.

## Times

One run before the fixes, with epochs of 4 s. The chain, five operators and the service shared two cores of a busy machine. Each request had its 202 within 61 ms.

| Seconds until "done" | 1 validator | 1,000 |
|---|---|---|
| Create | 17.0 | 48.0 |
| Sign exits | 12.6 | 18.6 |
| Sign them again, with no record | 2.4 | 4.5 |
