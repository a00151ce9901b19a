# CI in a quarter of an hour

**2027-01-08 · from 943b0e31 · holds, except for its times and its lists of tests: see [test-tiers](test-tiers.md)**

**Result:** `.ci/run` takes 743 s on 32 idle cores with a warm build cache, where it had taken 2,994 s and 3,077 s. Beside other work it took 907 to 1,017 s.
`make test` takes about seven minutes on two cores, where it took 942 s.

## The problem

The stages ran one after another, and the two largest took eight jobs at a time. Each mutant was compiled by itself.
On two cores, `make test` had grown to twice its budget.

## What each change gains

All figures are from a machine with other load, which inflates CPU time too.

| Change | Before | After | How it was measured |
|---|---|---|---|
| The mutants share one build | 23 CPU-s for a mutant with a test, so about 9,000 for 390 | 1,220 CPU-s for all 435, with their seeds and histories | 12 mutants by the old script; all by the new |
| Five searches through histories begin at the seed that last caught them | the longest took 323 s | 8 s | the mutants' log |
| Spin's short searches are compiled with `-O0` | 2.2 CPU-s each | 0.8 CPU-s, with the same states; 335 searches | every eighth short search, both ways |
| The stages that need only CPU run together, with no limit of eight jobs | not timed alone | 474 s for some 11,000 CPU-s | the first whole run |
| The kills of a DKG are shared out over three stages | 704 s under load, 315 s at best | 212 s under load; the same turns are struck | the tests' logs |
| The real-time tests run in three lanes | 450, 428 and 389 s, one after another | 450 s | the first whole run |
| The longest real-time test goes first, and the walk-throughs join the scripts | 800 s on ten crowded cores | 450 s on 32 | not measured apart |
| Most tests of `lab/virtual` leave `make test` | 942 s | 647 s | two cores, empty cache |
| So do most of `pool/coordinator` and `lab/histories`; four packages at once; no `go vet` | 647 s | 421 s | the same; not measured apart. The pool's tests alone take 230 CPU-s |

CI gained `make virtual-scenarios` (620 CPU-s), and the log keeper under the race detector. No check left it: `make virtual-tests` skips exactly the pattern that `make test` runs, and `make lint` has `go vet`.

**One build for the mutants.** A function with mutants begins with a test of an environment variable for each, and then runs the mutated body as a function literal.
A plain block would have been shorter. But `x, err :=` at the top of a body reuses a named result, and in a block it hides it.
Two mutants of 435 do not fit that form, and keep a build of their own.

**Lanes, and not more room.** The tests that keep short slots still get the room of 12 cores. The scripts and the floods, which never ran beside them, now do, but confined to 15 other cores.

## What did not help

| Tried on whole operators in virtual time | CPU |
|---|---|
| `GOGC=300`, as it is | 57.7 s |
| `GODEBUG=madvdontneed=0` | 59.8 s |
| `GOGC=800` | 59.5 s |

Their profile is flat: BLS, Ed25519 and system calls each take under a fifth. `-gcflags=all=-dwarf=false` took `make test` from 647 s to 621 s. It was left out, since it would split the build cache in two.

## Wrong guesses

- That only Spin's expected failures are short, and that all of those are. Some search a million states, and took two minutes at `-O0`. The lists now go by measured time.
- That the mutants' variable could be called `SPLITKEY_MUTANT`. `devnet` hides such variables from its operators, so both mutants with a scenario survived.
- That the scenarios were what took the time. The longest real-time tests are the pool's walk-through (350 s), the mending of 300 seats (260 s) and the kills.
- That the code which writes mandates and entries in version 2 could go. 943b0e31 refuses a record of version 3 that fits version 2, so it stays while such peers do.

## Every run

| Run | Load besides it | Result |
|---|---|---|
| `.ci/run`, clean clone, empty build cache | heavy | passed, 954 s |
| the same, later | heavy; a load of up to 350 | **failed**, 1,017 s. Every real-time stage passed |
| `.ci/run`, clean clone of `b4eb8c11`, warm cache | heavy | **failed**, 907 s, on one finding of the linter. Every test passed |
| `.ci/run`, clean clone of `ac8bd1d5`, warm cache | none | passed, 743 s |
| `make test`, with only `lab/virtual` cut; two runs | | 647 s and 621 s, too slow |
| `make test` as it is, two runs | | **failed**, 420 s and 422 s: two new concerns had no row in `TestEveryConcernHasAFault` |
| `make test`, five runs at once, each on two cores with an empty cache | heavy | all passed: 428, 429, 432, 428 and 422 s |

The second whole run found four faults of that commit, all since mended. The twin's `go.mod` was stale. `TestExecutionAPIFollowsTheScenario` closed its listener in a race, in 9 runs of 200.
Two mutants survived: one needed a new test, and `a-start-clears` a new seed.

## What can still cost a run

- **`a-start-clears` shows on about one seed in 2,000**, and may survive 2,000. Any change of the simulation's schedule can lose its seed. Its vain search took 400 s.
- **The mendings fail when their cores are starved.** Two failed in a run of 943b0e31's scenarios on ten cores, beside the scripts and other work; they passed in both whole runs.
  In `TestMendingReplacesAProvedCheat` the resharing took 42 s, and a third of the votes were missed in the five slots before it ended. That looks like certificates that came after their watermark, but was not confirmed.
  In `TestMendingReplacesADeadOperatorBesideLiars` an honest operator did not answer the pool in time, and 98.93% of the stressed duties landed.
- **The slots' lane is full.** Its tests hold the whole room for 360 to 400 s. Each new one adds its share.
