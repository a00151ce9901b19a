# A review of the standing rule, placement, invitations and the pool's page

**2027-01-05 · reviewed at commit 1a490c5 · four faults mended**

**Result:** The review found no way to slash, lose or steal a key within the documents' assumptions. It found that honest members could be taken for cheats, and so lose their seats, and that the mender seated known cheats.
A mending can leave a validator worse off than doing nothing, and [safety.md](../../docs/safety.md#what-auto-replace-gives-up) now says how.

The reviewer wrote none of this code. Each fault has a test that failed before its fix.

## What was found

| Fault | Test | Fix |
|---|---|---|
| **Honest members accused each other after a refresh.** A partial does not name its sharing. With four real engines, a member that heard of a refresh a second late caught all three others, and was caught itself. The watch kept that for good. A thief of the hot key chooses when a certificate arrives. So with an open refresh and f liars, it could collect a threshold of accusers | `TestABadPartialBesideAResharingProvesNothing` | The watch drops a lie that it sees within three slots of a resharing |
| **The same partial counted as a lie in the status**, for hours. Two members of four said so, and the pool's page believes two | `TestAMemberThatIsLateForARefreshIsNotCalledALiar` | The engine reports no lie for a reshared validator in the slot of a change of seats, or in the next |
| **The mender seated a spare that a threshold had caught cheating.** Beside one liar, that makes two of four | `TestAMenderSeatsNoSpareThatItsMembersHaveCaughtCheating` | It passes over each suspect of its report |
| **One link could fill the pool's disk.** An operator that came again used up no place, and each new name got a file. On a disk that ignores case, `Erin` also replaced the record of `erin` | `TestAnInvitationKeepsOneRecordOfEachOperator` | One name for each identity, and no two names that differ only in case |

The first fault was shown in two halves: the engines catch each other, and the watch then accuses. No test runs the whole theft.

Three statements in the documents were too strong, and are corrected. Spares can add up to a threshold across a refresh. A replaced cheat can get seats from a rebalance. A straggler gets no fresh time after an outage that its fellows did not see.

## The six missed duties

`go test ./e2e -v -run MendingReplacesADead` ran once, before the fixes, and again gave 51,761 of 51,767. `devnet audit` and operator 1's log trace them:

| Slot | What happens |
|---|---|
| early | In six committees the liars deal, and do not hand over. Five have four members, and one has seven. The honest members stop at their limits |
| 88 | Operator 1 is back. So only f members are faulty, and the audit soon counts the duties as eligible |
| 92 to 95 | Each of the six misses one attestation. With no mending, the old members could have signed it |
| 94 | Operator 1 hands all six over, for the epoch that begins in slot 96 |

So the misses are the mending's own. `pool replace` has the same cost, since it runs the same steps, and a stored limit must never rise.
`TestAMendingThatALiarHoldsUpStopsTheValidatorUntilItIsFinished` shows the stop, and that a mender ends it after the rule is withdrawn.

After the fixes, all three cases of `go test ./e2e -v -run Mending` passed in one run. The first moved 357 seats, and landed 51,721 of 51,721 eligible duties. The fixes do not touch the cause of the six misses, so they can come again.

## What held

These were read in the code, beside the tests that exist. No new test was written for them.

- **Replayed and stale accusations.** Each names the rule, the move and the minute. An old open move gives no share, because each dealer judges again.
- **Mendings over generations.** The count goes by the last mandate that named the members, and each attempt deals a new polynomial.
- **A mandate, stop, free, bar, retirement, takeover or withdrawal beside a mending.** Each closes the rule's move or takes its place. A logged sharing is still finished.
- **Liars and the report.** The time that counts is the (2f + 1)th longest, so an honest member's. Liars cannot make an outage, or hide one, beyond their own number.
- **Placement.** A bar holds in the log for every new move. A rebalance passes over a committee with a silent member.
- **Invitations.** The link pins the desk's key. `join` cannot replace a pool that is served, and a name cannot leave the folder.
- **`pool serve`.** An operator's answer has at most 24 KiB. Its text is cut and made printable, and the page allows no markup. With no token, the service takes only loopback and refuses foreign names. An old report gives 503, and "well" needs paid votes.

## What is left

- The late member itself still counts the others as liars in its own status, for some hours. That is one member's word, but f liars could join it on the pool's page. It accuses nobody.
- A member that signs with outdated shares long after a resharing still counts as a cheat. To end both, a partial must name its sharing, which changes the frames.
