# The forecast of the stake, and the exits

What was checked of [the one forecast](../decisions/one-forecast.md).

## The cases

Each passed on real processes, with and without its control.

- The forecast: izar-targets-a-thiefs-validator, consolidates-into-a-worn-key, izar-drops-stake-that-was-brought-in, second-folder-exits-a-needed-target, second-folder-stops-a-queued-target, broadcast-exits-an-izar-target, two-files-overfill-one-target, queued-consolidations-overfill-a-target, create-writes-a-deposit-too-late-for-izar, check-ignores-unswept-stake, check-passes-a-dropped-outside-consolidation, new-target-drops-a-stopped-source.
- The exits and backups: applied-exit-of-all-leaves-validators, stuck-node-leaves-exits-unsaved, hung-node-holds-up-urgent-exits, hung-first-node-holds-up-a-broadcast, check-counts-outdated-backups.
- The first attack on the forecast: the six cases of [L3216](../bugs/L3216.md) and [L3217](../bugs/L3217.md). One still showed after the first fix, and passed after a second. So did two more forms of it.

The controls ran before the last of those fixes, and those of the two later forms not at all. The first list and the two hung nodes passed again on the last code.
Three cases have only a note. Our own tests, and scripts on real processes that follow the notes, pass: exit-of-a-target-unstakes-its-sources, top-up-overfills-a-target and check-passes-consolidations-over-the-cap.

`TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses` fails for 26 of 400 pools on `271d28d6`, with the new simulated chain and a thin adapter to the old functions. Now none fails. Its owner sends no file after that file's target has exited, so it says nothing of stale files.
The other new tests of `pool/requests` use the new functions, and were not run on the old code. Nor were those of the exits, the backups and the members' deposits.

## Costs

| What | Cost |
|---|---|
| An exit that is sent | It reads the validator, the state's queues and three contracts, and under Heze the node's whole state. Before, only a pool with leanXMSS keys did some of that |
| Beside a hung first node | `pool exit --first-index` takes 2.0 s, where it took 17 to 19. `pool broadcast` takes 5.5 s, where it took 30. With healthy nodes they take 1.0 and 0.1 s |
| 39,360 consolidations into 640 targets | 0.3 s to choose and judge, on four busy cores (`BenchmarkJudgeFortyThousandConsolidations`). The first form took 13 s |
| With the execution node down | The exit of a validator that compounds takes `--regardless` |

`TestTheRequestsThatWaitAreReadFromEthereumsContractsAsFromTheTwin` reads both contracts' queues in geth. Nothing else ran beside a real client.

## Tests that changed

A second reader (a model) read these, and found that they demand the same refusals.

| Test | Change |
|---|---|
| `TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses` | Replaced. It keeps its steps and its invariant, and also draws consolidations, guarded exits and top-ups, unsent files, outside validators, a second folder, churn and the sweep |
| `TestTheCheckCountsDepositsThatWait` | The simulated chain's own queue of deposits stands in for a proxy |
| those of `pool/requests` that called `Consolidate`, `Exit`, `Forget` or `ChooseTarget` | They call `Settle` or `Chooser` too, as the command does. A pending consolidation is a validator, and no longer a sum. One message names the target, and the case of an exit has the target's own registration too |
| those of `lab/virtual` that called `CheckNoSourcesStay` | They call `CheckExits` |
| `TestAnswersFitTheOpenAPIDescription` | It tries one more route |
| the stand-ins for a beacon node in `pool/coordinator` and `lab/histories` | They answer the forecast's questions |
