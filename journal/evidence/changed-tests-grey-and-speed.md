# Changed tests of the grey failures, the ballot, the seats and the links

**2027-01-10 · from 74f4ac58 · model-labelled**

A model that wrote none of them read each author's list. It read the diffs of the audit, the simulation's judge, and the tests of `p2p`, `forwarder`, `vault`, `recovery`, `slashing`, `engine` and `qbft`, and compared the names of all tests.
For the rest it went by the lists. Another model read the changes to the tests of the TPM, the migration and handed blocks. Each verdict is by reading. No scenario has changed.

## Weaker

| Test | What it has lost | Why it stays so |
|---|---|---|
| The simulation's judge | Two kinds of missed block are counted apart, and fail no seed. Each was added after a seed failed | Both are marked bugs: [M2340](../bugs/M2340.md), which was excused as an orphan before, and [M2320](../bugs/M2320.md), which is new. The audit of a run still reports the second. An excuse in the audit was taken back |
| `TestTheBudgetOfADuty` | It allows 33.7 datagrams, and allowed 32.5 | The wait for a quorum's sightings costs 1.2. It allows 29 frames, and allowed 33 |
| `TestAmongThousandsOfPeersThoseNeededSoonestAreLinkedFirst`, `TestMutePeersDoNotUseUpTheDials` | A peer that no duty needs may wait. The first has a successor, and the second gives each peer a frame | That is the new rule of dialling |
| The two tests of the pacer and the window | 600 quick redials may take 6 rounds, and might take 4 | They are replaced by tests of the one dialler |
| `TestTwoMembersThatAreAwayOverAnOpenWatermarkStopNoCommittee` | In a pool with seals, the handover is an epoch later | The seal's price. It still runs as it was, on a pool with none |
| `TestAnEnvelopeOutlivesTheMemberThatBuiltIt` | It is unchanged, but no longer catches its two mutants each time | `TestOnlyThePartialsWaitForAnEnvelope` does |
| The engine's tests that tamper with frames | They see a frame for each vote, as from v0.3.1, and never the shared one | The liars and the simulation send that |
| `devnet interop`'s finding `imports` | It shows only of the fifth node that it lags | The members' nodes are handed their blocks |

## As strict

| Tests | Change |
|---|---|
| `recovery`'s search for the lowest limit, `TestJudgingALimitChangesNothing`, `TestASigningLimitAskedForJustAfterAStallCoversTheStall` | They take a seal's refusal for "high enough", and check the heights as before |
| Three tests of leaves | They expect the refusal in the slot after a start, and make their checks a slot later |
| The simulation's judge of payload votes | Just before a handover it looked at no node, and so called a right vote late |
| The audit | It counts a long pause as a start for leaves, and knows the new scenario keys. A cut counts against the fewest members that leave the rest connected |
| `TestARebootedMemberKeepsThePassOfItsPeersPlans` | It runs on a pool with no seals, since a seal hid its mutant |
| The vault's marked test of L964 | It has moved to `sharedb`, which lays the file out |
| The TPM's two tests of held-up writes | They hang at each write, and try a kill after each |
| `e2e/upgrade_test.go`, the sample of the store | They follow version 5. Version 4's sample is still read |
| Some 90 files | They follow the table of seats, with no change of an assertion |

## The argument of M2300

It holds under the rule that a member attests only to its own node's target: no target is named by 2f + 1 nodes, and no signature takes fewer members. The best share is then all but the slots in which the laggards lack the epoch's first block.

## One failure that is not explained

At 1f346a4a, `TestARestartOfAWholeCommitteeMissesASlotAtMost` failed once in a whole run of CI. One of eight `splitkey restart` got no answer from its worker in 10 s. Every duty landed, and no log was kept.
The test then passed 42 of 42 runs, ten at a time on six cores. By reading we found no lock that the request could wait for so long. The test now has the worker print its goroutines if this comes again; nothing else in it has changed.
