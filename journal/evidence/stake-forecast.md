# The forecast of the stake, and the exits

What was checked of [the one forecast](../decisions/one-forecast.md).

## Tests that changed

| Test | Change |
|---|---|
| `TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses` | Replaced. It keeps its steps and its invariant, and also draws consolidations, guarded exits and top-ups, unsent files, outside validators, a second folder, churn and the sweep |
| `TestTheCheckCountsDepositsThatWait` | The simulated chain's own queue of deposits stands in for a proxy |
| those of `pool/requests` that called `Consolidate`, `Exit`, `Forget` or `ChooseTarget` | They call `Settle` or `Chooser` too, as the command does. A pending consolidation is a validator, and no longer a sum. One message names the target |
| those of `lab/virtual` that called `CheckNoSourcesStay` | They call `CheckExits` |
| the stand-ins for a beacon node in `pool/coordinator` and `lab/histories` | They answer the forecast's questions |
