# The long runs, after the fixes

**2027-01-06 · commits 3e54f4f5 to 16777d38 · holds, after fixes and two failed runs of `make interop`**

**Result:** The first 10,000 histories failed 12 times, for six causes, one of which could slash. With the fixes, none of the 10,000 fails. [`make interop`](interop.md#on-an-overloaded-machine) failed twice on an overloaded machine, as the release before the fixes did there. Its third run, ahead of the other work in priority, passed.

The machine had 32 cores and other work, at a load average of 80 to 180. These are all the runs that were made.

| Run | Commit | Result |
|---|---|---|
| The cases that first showed the bugs of `c99aaf23` | `3e54f4f5` | 115 cases pass. Four skip, as the known issues [M10](../bugs/M10.md), [M14](../bugs/M14.md) and [M15](../bugs/M15.md). W16 and J2 to J5 have no such case |
| `make histories` | `3e54f4f5` | **9 failed, and 3 never ended**: see below |
| `make histories`, with the fixes not yet final | not kept | none of 3,751 failed. It was stopped, to start on the final ones |
| `make histories` | `fe1d0e12` | none of 10,000 failed, in 2.7 CPU-hours. The judge excused 140 for [S26](../bugs/S26.md), and 93 and 22 for the two cases of [S28](../bugs/S28.md) |
| Histories 2,004,901 to 2,006,000 | `f83c962b`, with J11's excuse narrowed | none failed. The sweep exits 1, since two of its cases never came up in so few |
| `devnet soak --from 10804381618 --seeds 1` | `3aceb9b4`, `f83c962b` | passed |
| `make soak SOAK=20m`, from seed 50727749 of each range | `3aceb9b4` | none of 2,253 seeds failed |
| `make soak SOAK=8m`, from seed 370267305 of each range | `f83c962b` | none of 2,508 seeds failed |
| `make heads` | `3aceb9b4` | all 15,271 eligible duties landed, with 1.020 times a plain client's right heads. Seeds 1 to 5: 1.025, 1.025, 1.023, 1.031, 1.022 |
| `mainnet.yaml` itself, seeds 1 to 5, in virtual time | `fe1d0e12` | all 95,822 eligible duties landed. 93,350 right heads against 91,191, or 1.024 times. By seed: 1.024, 1.039, 1.017, 1.026, 1.013 |
| `TestDrawnVerdictsAgreeWithTheChain`, seeds 80 to 119 | `3aceb9b4`, with early forms of S107, M104 and M105 | all pass |
| `make interop`, at `nice -n -12` | `16777d38` | passed, unchanged: 336 of 336 attestations and 117 of 117 blocks, nobody slashed. In the run of rewards, a vote of ours earned what a plain client's did |

`mainnet.yaml` was not run with real processes, for want of quiet cores.

## What the histories found

| Histories | Bug |
|---|---|
| 2,002,091 | [S107](../bugs/S107.md): restored members signed, although a retired operator had the lost entry |
| 2,000,282, 2,001,852, 2,005,386 | [endless-pause](../bugs/endless-pause.md) |
| 2,002,227, 2,003,664 | [M104](../bugs/M104.md) |
| 2,004,763, 2,006,157, 2,007,891 | [M105](../bugs/M105.md), which was then still open in part |
| 2,005,913, 2,008,625 | [damaged-column-name](../bugs/damaged-column-name.md) |
| 2,004,931 | [J11](../bugs/J11.md), the judge's own |

The second sweep has the same seeds as the first. So it shows that these are fixed, and not that other seeds would find nothing.

## After the last fixes

| Run | Commit | Result |
|---|---|---|
| New histories, 3,000,001 to 3,007,605 | four builds from `f8c0fc38` on | one failed, and [is fixed](../bugs/lost-share-and-dead-member.md) |
| `make scenarios`, at a load average of 70 to 85 | `eb634929` | **230 passed, and two failed.** In `TestMendingReplacesADeadOperatorBesideLiars` two validators missed two votes each. In `TestARollingUpgradeMissesNoEligibleDuty` seven aggregates of one slot were lost |
| `make test` on two cores, once | `eb634929` | 3,932 passed and none failed, in 24 minutes on a busy machine. Two earlier runs were stopped, as their commit had changed |
| The two failed scenarios again, ahead of the other work | `eb634929` | passed, once and three times. The second had also failed once at `f8c0fc38`, beside a sweep. Neither failure is traced |

Never run: 600 operators starting at once, `make test` five times on two cores, `make scenarios` three times on a quiet machine, and `make interop` after `16777d38`.
