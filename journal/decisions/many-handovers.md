# Many handovers in one epoch

**Problem.** In `mend-300-seats.yaml`, 356 keys fall due at one moment. In that slot 184 of 525 attestations landed, and in another run 56.

**Cause.** Profiles of all 30 operators, on eight shared cores, in CPU-seconds:

| | Before | After |
|---|---|---|
| the handover's 7 s, with duties | 48.6 | 34.2 |
| of that, checking proofs | 16.5 | 2.8 |
| of that, saving vaults | 6.5 | 4.9 |
| checking proofs in the next 8 s, for erasures | 12.3 | 4.2 |

Each former member checked each successor's proof with a pairing of its own, on one goroutine for each peer.
The guess that certificates were to blame was wrong: all checks of handovers took 1.7 s.

| Option | |
|---|---|
| check only the proofs that are lacking, in one batch for each key | taken |
| with more than four keys, pause from just before each slot until its middle | taken. It leaves 5/12 of the time, so a late member goes on in the epoch's last slot |
| rest after each save, so that answers gather | taken |
| a thread of low priority | not tried: a handover that starves half way stops its key |

**Two more bugs showed under load.**

- A member whose work outlasted a tick slept until the next epoch. The rest after a save made that likely. It cost 28 votes in `replace-300-seats` and 41 in `replace-three-liars`, whose logs showed it.
- A rehearsal that crossed an epoch's edge refused the rest of its batch. A run of `replace-three-liars` lost no eligible duty, and failed for keys that it left unmoved.

With both mended, `replace-three-liars` landed all 34,608 eligible duties, at a load average of over 130 on 32 cores.
Before those two fixes the mending test passed once, with 43 eligible duties missed. It failed once beside six other runs on its cores, in slots before its handover, for a cause that was not traced.

## Scenarios run on the chain's log

Each ran once, on eight cores that other runs shared. All but `take-fees` had real processes.

| Scenario | Change | Eligible duties landed | Exit |
|---|---|---|---|
| `mainnet`; `edge`; `spell` | | all 19,264; 9,182; 8,898 | 0 |
| `home`; `blobs`; `packets-small` | | all 2,639; 672; 482 | 0 |
| `far` | | 1,983 of 1,984 | 0 |
| `bad-chain`; `barely-ahead`; `first-block-orphaned`; `old-source` | | all 54; 210; 65; 21 | 0 |
| `lossy` | a dealer's keys | all 7,533 | 0 |
| `whale` | a dealer's keys, no partials | all 16,016 | 0 |
| `calm`; `clusters` | 1,000 validators on 30 operators; 20 committees | all 520; 520 | 0 |
| `replace-300-seats` | before the two later fixes | 35,776 of 35,804 | 0 |
| `take-fees` | in virtual time | all 1,056 proposals | its test passes |

`rebalance.yaml` takes over an hour of 32 cores, and was not run. `rebalance-small.yaml` passes in CI.
No event of a scenario orders a switch, so the four epochs lengthen only the tests that run a pool's commands beside one.

## A lead in the last slot

`make migration` had once landed 2,047 of 2,048 attestations over a `pool replace` of some 200 keys. Its epoch is two slots of 2 s, so `Margin` is 0.5 s. On a public network it is 48 s.

That one test, on three shared cores, failed 2 of 4 times: 1,662 of 1,664, and 1,912 of 1,920. A fifth run, at a load average of 400, lost a third of its duties and shows nothing.
The logs of the second failure were kept. One member began a batch 0.62 to 0.65 s before the epoch's end, as its pace allowed. The others took up to 0.6 s to follow. Their certificates were saved from 0.2 s before the epoch to 0.12 s after its start, too late for the new shares' plans, so eight keys lost the first slot. The first failure looks the same as far as its logs go. The original one left no such logs, so that it had this cause is an inference.

**Wrong guesses.** With one vote missing, we suspected the one imported key, and then the test's counting.

**Fix.** The first waits of a burst are its shortest, so three times those is too little. With many keys due, a member now leads in an epoch's last slot only if it has measured no wait and has lost an epoch already. With eight slots or more in an epoch, `Margin` ruled that out before. With fewer, a large move may take an epoch longer.

Afterwards the test passed 4 of 4 times, two at once on those cores. That is too few to prove the miss gone. `pool replace` took 28, 29, 52 and 64 s, against 26 to 32 s before. The two slow runs shared their cores with compiles, and their handovers were spread over five and seven epochs, against one to three. The keys sign meanwhile.

One whole `make migration` followed, with its five fleets on three cores, at a load average of 100: four tests pass, and **one fails**. No `pool replace` missed a vote. `TestScriptAPoolOfTheSecondReleaseMigratesThroughKills` counts 4,732 of 4,734, and both are of the stopped key.
That key voted in each epoch up to its stop, which began with epoch 1065. The starved `pool stop` wrote the history only after that, so it raised it to 1066, as it must for a stop that is past. The test takes the history's end for the pool's last epoch. So the owner would lose those two epochs, and the members missed nothing. The test was not changed, and not run again.
