# The start check returns a named verdict

**One `Evidence` value, and one pure function.** The guard enforces its `Verdict`, and the status prints it. No rule changed.

## The problem

The check was one Boolean expression over four maps of the guard, and a second function read the same maps again for the age of a pass.
The status could say only that a validator waited. The recovery worked out once more, from its own copy of the views, which of those a switch had ended.
So each new kind of pass touched three places, and a test could not tell which pass had let a key through.

## The choice

[`slashing/verdict.go`](../../internal/core/slashing/verdict.go) has the rule, with no lock, map or store. The guard gathers the evidence for one generation, and `WritePlan` judges once for both the pass and its age.
The review counts the verdicts that it gets anyway, so the status and the guard cannot disagree.

| Option | Verdict |
|---|---|
| Name the keeper's pass before that of the views | No. Each plan of a proven start keeps a pass, so after one epoch every key would read "passed by the keeper", whatever had passed it |
| Count the peers' plans in the function too | Not done. They belong to one epoch's poll, which the recovery owns, and the pass must outlast it. The evidence has the result |
| Put the verdict into the error of a refused signature | Not done. A key with no pass may still sign under a plan that it has adopted, so the missing plan is the true reason |
| Also return the owned epochs and the lowest source | Not done. Those are rules of the epoch plan, and have their own proof |

## The comparison

[named-verdict.patch](named-verdict.patch) puts the old check, with its own state, beside the new one. It panics if they differ on a pass, on the age that a plan would store, or on which keys are in doubt.

| Histories | Differences |
|---|---|
| 100,000 drawn ones of one guard, with 24 million verdicts. The rarest of the eight reasons came 865,590 times | 0 |
| All tests of `core/slashing` and `core/recovery`, with their drawn histories | 0 |
| The simulation, on the first 10 seeds of each range: 140 runs. They reach four of the eight reasons | 0 |

The patch applies to the commit "Give the start check a named verdict". The ten planted bugs of this rule were moved to the new code, and each is still caught.
