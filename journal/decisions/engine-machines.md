# The engine's machines, and a deadline for each task

**2027-01-10 · holds**

**Result:** `Engine` has 38 methods where it had 163, and `Agreement` 15 where `agreement` had 90. Three commits moved the code, and each gave the same traces as before for 350 seeds. Tasks now wake by their own deadlines. The new checks found two faults that lost or delayed duties.

**Problem.** The coming work on blocks, speed and Izar all met in `Engine` and `agreement`. An attestation passed branches for envelopes, builders, bodies and sums: 94 tests of a duty's kind, in 29 files.
The timers reached into the transfer's fields on 17 lines. A scheme took the whole engine. Each alarm and each answer of the node swept all tasks, so a large slot had to throttle its alarm.
And the simulation, the one check that replays exactly, had neither Izar nor a keeper.

## The parts

| Package | Holds | Sees |
|---|---|---|
| `instance` | a task's committee, time, round trips, trace and deadline | the step's actions |
| `heads` | what our node has said of its chain | nothing |
| `agreement` | the messages of QBFT, and the families with no first leader | `instance`, `heads` |
| `blockbody` | the transfer, and the warming of links | `instance`. It takes an `Aim`, and gives the answers in `answers.go` |
| `proposal` | a block's verdict, timer, turns, go-ahead and bids | those answers, and `heads` |
| `signing` | partials under both schemes, and the words on leaves | six questions to its task, and the guard |
| `engine` | slots, tasks, and one set of `rules` for each family | all of them |

The go-ahead and the shortfall went to `proposal`, although their frames are about bodies. They say whom to trust, and a second way to carry bodies should not have to know that.
The engine routes a frame by `wire.TaskFrame` alone, so a new frame of the transfer needs no line in the engine. No second transfer was built to prove that.
`proposal.Machine` is still large, with 83 methods. Its rules read each other, and we did not pretend otherwise.

## How we knew that nothing changed

We hashed `devnet soak --from N --trace` for seeds 1 to 25 of each of the 14 ranges: five minutes on four cores. The commits were compared before they were rebased onto others' work.

| Commit | Traces equal to those before the first move |
|---|---|
| a proposal's rules, the transfer, and the agreements | 350 of 350 |
| the two ways of signing | 350 of 350 |
| each family's own rules, and the engine's parts | 350 of 350 |

**The range for Izar paid at once.** In the first form of the second commit, a mechanical rename took the task's message for the message that was last tossed for. It compiled. Four seeds of other ranges were equal, and the first seed of Izar was not.

## Izar and the keeper in the simulation

The range from 12,000,000,000 has real leanXMSS keys, dealt from the seed and held in memory. A seed costs about 2 s. The range from 13,000,000,000 plays the keeper where its proof enters the driver, with no TPM and no copy beside it.
It holds proven starts to the checks of safety. It does not demand the duties that a proof should save: the tests in virtual time do.

| First failures under Izar | Cause |
|---|---|
| seed 7: an attestation is missed | **The product.** An epoch's first block has the node list the attesters again. Coin shares that came in those few milliseconds were dropped, and none is sent twice. They are now held |
| seed 25 and others: a block is missed, with everybody healthy | The simulated node listed the builders' BLS keys, so every bid looked forged. We first suspected the clocks, which were a second apart |
| preferences are missed after a restart | The judge lacked the audit's rule that a start costs a member its lanes |

## Deadlines

| Option | For | Against |
|---|---|---|
| A pure `deadline()` for each task, beside the code that acts | nothing is set on the side | Every wait is written twice, in some 25 places, and the two can part. Not built |
| **Each task's deadline is dropped as it advances, and its machines name what they still wait for** | each wait is written once | `Awaited` both answers and sets a deadline. It is gone from the timers' chains of conditions, and remains where a step simply waits |
| Keep the sweeps, and throttle them | no risk | The cost of an alarm grows with the slot's tasks |

The deadlines lie in a heap whose keys only fall at once, and rise when they reach the top. So a task that advances on a frame costs the heap nothing, as a rule.

**A sweep hid forgotten wakings,** since any task's alarm advanced all. So in a third of the seeds a probe advances every task after every event, and `overslept` fails if one then acts.

| The probe found | Done |
|---|---|
| A plan for a later slot also allows this slot's sync message, and woke nobody | any new plan advances the tasks |
| A leader that is caught lying in another duty was passed over up to 2.3 s late | a catch advances the proposals |
| A shortfall, and the last call, had no alarm of their own | Each has one. With a large block, the forecast of our copies is also made anew every 40 ms, and the probe allows that much |
| A round timer moves when another task's frame changes a round trip: by up to 2.5 s on a network that holds frames up | Excused. The task keeps the deadline that it had. To follow each round trip would be a sweep for each frame |

All four were there before, whenever no other alarm happened to ring.

**Wrong guess.** We expected the probe to need only a small slack in time. The timers' drift is seconds, so the excuse goes by cause: after a frame, for a task that has a deadline.

## Cost

The commits before the first move and after the deadlines ran in turn, on four cores of a machine whose load was about 80. So a difference of a few percent does not show.

| | Before | After |
|---|---|---|
| CPU a duty, ms: real processes, 3,000 validators on 12 operators, every duty, seeds 701 to 703 | 6.5, 6.3, 6.9 | 6.9, 7.0, 6.6 |
| p99 of those runs, ms | 107, 118, 131 | 131, 209, 116 |
| `TestTheBudgetOfADuty`: allocations, of 5,650 | 5,234, 5,390, 5,235 | 5,243, 5,240, 5,316 |
| its CPU in `Engine.Step`, over ten runs | 3.09 s | 3.19 s |
| the same without the checks of sightings, whose code is unchanged | 2.15 s | 2.14 s |

We saw no gain, and expected none at this size. The deadlines are for a slot with thousands of tasks, which was not measured.

**The price in duties** is none that we found: the first 100 seeds of each range miss none.

## Left

- The simulation does not assert each change of a partial set's stage.
- A vote on a payload still counts only by the time of its frame (`isFinal`). That was for members on v0.2.0, but it is a rule of signing with a model of its own, so it stays until that model changes.
- Proposer preferences still listen for a member with no gas schedule.
