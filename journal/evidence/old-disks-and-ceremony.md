# Old disks in every form, and attacks on the ceremony and on halted keys

**2027-01-08 · nothing slashable in any finished run; some large runs are still owed**

A model that wrote none of the attacked code did this, on an AMD EPYC machine that other work kept busy.

## Old, empty and corrupt disks

Virtual time has four forms: no keeper or TPM, a keeper that outlives every kill, a TPM, and both.

| Run, in virtual time | Result |
|---|---|
| `make old-disks` at `83368aaf` | 152 of 156 passed. `izar-short.yaml` failed in each form: nobody made its keys there, so the fork exited all. It now gets dealt keys |
| the same, after the fix of [M429](../bugs/M429.md) | 156 of 156 |
| `make large-old-disks`, after the fix of [S420](../bugs/S420.md), cut off at 50 minutes and 7 CPU-hours | 25 of 36 finished, and passed: `power-cuts`, `empty-disk-300-seats`, `mend-300-seats`, `churn-small` and `storm-small` in each form; `churn` in all but "both"; `replace-300-seats` and `replace-three-liars` with a TPM. No pool command runs there |

That run also had `izar.yaml`, which failed as `izar-short.yaml` had, with nothing slashable. The target now leaves it out.

Real processes have the three forms of `bench/restarts.sh`. These are the possible duties that landed.

| Scenario | Machine | Worker | TPM |
|---|---|---|---|
| `move-together` | all 337 | all | all, with TPMs at the two that never move |
| `packets-small` | all 482 | all | all, with TPMs at nine |
| `izar-short` | 263 of 272 | 264 | 263 |
| `flood-and-old-disk`, which is new | 20 of 32 | 24 of 36 | 20 of 32 |

**The flood's worker form failed the audit**, with 14 of 20 eligible duties. Its bait begins just as an epoch does, and two members then refused slots that they had not planned. That fits [M15](../bugs/M15.md). We did not run it again.

| Not run | What it needs, by our estimate |
|---|---|
| the other 11 of `make large-old-disks`, with all of `endurance.yaml` | 5 CPU-hours |
| `lossy.yaml` in three forms | 16 quiet cores, for 8 minutes each |
| `storm.yaml` in three forms | 32 quiet cores or more, for 10 minutes each |
| `rebalance.yaml` at full size | 70 minutes. [Its one pass](rebalance.md) took 117 cores |

## `make izar`

| Run | Eligible duties | Eligible preferences | Possible proposals under Izar | Verdict |
|---|---|---|---|---|
| first | all 26,962 | 68 of 70 | 46 of 68 | **failed**: [M429](../bugs/M429.md) |
| with that fixed | all 26,962 | 70 of 70 | 46 of 68 | held: 1,340 partials at 475 leaves |

## Rebalancing

`rebalance.yaml` ran with 2,500 validators, 39 + 3 operators and slots of 4 s, on four cores. 801 validators moved, the last from slot 224 of 320, and all 25,320 duties landed.

## Attacks

| Test | The attack | Result |
|---|---|---|
| `TestALiarThatCoversItsTracksIsCaught` | A party changes its own state, goes on consistently, and cancels each check whose key it has | caught in all 36 cases |
| `TestAViewFitsAnyChains` | For each role, honest or lying, it looks for pads that give the same view of other chains, up to the verdict | found for all |
| `TestNoLiesAndRestoresSpoilAKey` | 100 histories of ten meetings: a liar, restores of any members to any time, files of mixed ages, and torn tables | no broken chain, no mask on two rows, no two keys with one first leaf, and no second certificate from intact disks |
| `TestNobodySignsForATableThatItHasLost` | The tables are lost just before the certificate | [M428](../bugs/M428.md) |
| `TestNoRestartRestoreOrVouchRevivesAHaltedKey` | Three members restart intact, from before the upgrade, or with no execution node, and then vouch | [S420](../bugs/S420.md) |

The first three caught six planted bugs: a fixed key for tags, bare tags, a fixed salt, no pledge, an unchecked piece, and a first batch that is kept. They missed the last until the histories tore tables.
None of this proves the construction.

## Two lost vaults

They lose a leanXMSS key, and that lies outside the promises. If two members could make the missing secrets again, two liars would have the key. A BLS key of four is the same.
