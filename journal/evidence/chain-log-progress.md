# The cut-over to the chain's log: what is done, and what is left

## The fold

`keys/mandate`, `keys/poolstate`, `keys/mandatefile`, `keys/manifest`, `keys/clusterfile`, `keys/poollog`, `lab/testpool`, `lab/oldlog` and `model/chainlog`.

**Done.** The fold, its snapshot, the files, the old fold with its closing, and the pages on formats. [The decisions](../decisions/fold.md) have the departures from the design, and the costs.

**Left.**

- `model/pool` and `model/clearing` still describe the witnesses.
- No stored test has the earlier release log a closing mandate. Its real programs did so once, with four keys, and the lane began from their `cluster.json`.
- A log copy in a file cannot show that its records are the chain's. `splitkey verify` prints the word, and reads no node.

**Tests.** None waits for porting.

| In `keys/poollog` | Now |
|---|---|
| `rules_test`, `rule_test`, `moves_test`, `returns_test`, `takeover_test`, `fuzz_test` | The old fold's cases stay, over `Fold`. Each whose subject is on the lane is also in `keys/poolstate` |
| `placement_test`, `policies_test`, `arrival_test`; the delay, cancellations and hot keys of `notices_test`; the bound on waiting mandates | in `keys/poolstate` |
| `vote_test`, `cancellations_test`; the takeovers of `notices_test`, `bounds_test` and `takeover_test` that concern a copy which follows one | gone with the vote, the notes and the branch. What a takeover's entry needs is still tested |
| the sizes of the old log's largest entries | gone, since only the closing mandate is still drafted. That has a test |
| `TestVerifyAResharing`'s case that a handover names no sharing | It holds for the old statement, and is reversed for the new one |

Of the mutants in `keys/poollog`, 41 went with their subjects. Those of surviving rules now lie in `keys/poolstate`, beside one for each control of the models that the fold decides.
