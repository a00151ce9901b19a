# Tests that declare their own tier

**2027-01-10 · from bfac320c · holds, and misses two of its three times**

**Result:** the Makefile and `.ci/run` name no test, and the same tests run as before. `make check` takes 148 s on five cores after an edit of the engine.
The one whole run took 1,236 s with an empty build cache. No warm run has been timed, and the sums below put one near 880 s, where the target is 720 s.
`make test` took 587 s on two cores with an empty cache, where the target is 480 s.

## The problem

CI refused two landings, each for one test in 9,700. In the second, Go's build cache held a package without the compiler's listing, and the test that reads that listing hid the tool's error.
The Makefile chose tests by 126 prefixes of their names, so a rename could move one. Some 220 tests outside `e2e` used the clock or a socket, most of them in CI's busiest phase. Nine tests of `rapid`, and several of lies, drew a new seed in each run.

## The choices

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Who reads a mark? | the runner, from the source, in a second | the test itself, by skipping. Each process would start every test, and a skip would no longer mean that something is missing |
| The 870 tests of the slow packages | a default for the package, and `tier.Quick` | a mark in each |
| What is shared out? | a process for each slow test, so that its CPU time is its own | bins of tests, whose times cannot be told apart |
| Go's cache of results | never used. `make check` chooses by imports | keeping it: it does not watch files outside the repository |
| The lint | names in the tests' source | a call graph with types, which would reach the product's own clocks from nearly every test |
| Pins of Debian's packages | the upstream version, checked first | whole versions, which Debian deletes with each update |

The old patterns and the runner were compared on one commit, against `go test -list`: 3,469 tests in CI, 2,360 in `make test` and 398 under the race detector, the same on both sides.
One check of documents had stood among the scripts only because its name ends in `WalkThrough`. Afterwards 27 tests of over 2.7 CPU-seconds moved from `make test` to the slow tier, and 13 into virtual time.

## What each change gains

All figures are from a machine whose other cores were busy.

| Change | Before | After |
|---|---|---|
| The tests of earlier releases look up their vaults' keys | 80 CPU-s for two tests; Argon2 was 73% of a third's profile | 21 CPU-s, with their build |
| Real-time batches are split by their length | 80 s for `cmd/splitkey` | 35 s for a third of it, the three side by side |
| `e2e` queues by recorded times | the kills of a DKG began after 148 s, and ended the lane at 501 s | not timed. The room allows 389 s |
| The seeds run at idle priority on the scripts' cores | 2,037 CPU-s in the first phase | none there. All 38 scripts passed beside them, in one run |
| Short processes are nice, and Spin runs a third as many searches at once | its longest search took 530 s | not timed |

## Every run

| Run | Result |
|---|---|
| `.ci/run`, 32 idle cores, empty cache, 31518e42 | **failed**, 1,236 s: 588 s of processor time, then 648 s. The failures were an allocation budget, a scenario of Izar, a test of envelopes, an exit code of `pool status`, a mutant and seeds of a new check, on a commit with an hour of new work |
| the slow tests and the models, five cores | all 4,139 passed, in 33 minutes |
| `make test`, two cores, empty cache | **failed** on that exit code, 587 s. The build took 291 s, and the tests 432 CPU-s |
| `make check` after an edit of the engine, five cores | **failed** on that exit code, 148 s |
| `make check` against a stale upstream, 55 files, three cores | ended by hand after nine minutes. An edited file of `e2e` brings in all of its tests |

## Why twelve minutes is out of reach for now

The first phase had 16,600 CPU-s, of which perhaps 2,700 were the empty cache's. With the models, that is 450 s of 32 cores. The scenarios need 389 s of their room and the scripts 400 s of theirs, however they are split.
So splitting the longest tests (378 s and 349 s) gains nothing yet, and was not done. Only more room would, and that starves them.

Twelve minutes needs 5,000 CPU-s less. The largest parts are the slow tests (7,390), the mutants (2,374) and Spin (2,145).
`TestEveryCommandMeetsEveryTrouble` alone takes 1,194 CPU-s and 499 s, and `TestNoCrashLosesAShareInAMoveOrARebalance` 545 CPU-s. The first has a flat profile.

## Wrong guesses

- That the slow tests cost 5,250 CPU-s, as the last run before this change said. They cost 7,390. `make sweeps` could take results from Go's cache, which may explain part of that; it was not confirmed.
- That the seeds and the Go models would both fit beside the scripts. The models ended 88 s after everything else, and went back.

## What can still cost a run

- Keys come from `crypto/rand`, and goroutines in virtual time are scheduled as they come. So a seed fixes a test's draws, and not its whole course. Five draws in `e2e` have no seed.
- The lint does not see a clock in the product, or before a test's bubble.
- The budgets of allocations count the lab too, and vary by some percent.
- Some 210 tests outside `e2e` keep real time, most of them for a real socket. None of them has been through `make admit`.

## A busy host

Whole runs of v0.4.0 have taken 981 to 1,148 s with a warm cache. The one at `4e5a95af` **failed** two scenarios: a rolling upgrade lost one slot's aggregates, and an auto-replacement 1.15% of its eligible duties.
Both lost them in bursts of some six seconds, one of which they shared. The longer scenario had a burst every 50 s. Sampled just afterwards, the host took up to half of the cores' time at that interval. That was not recorded during the run, so it is the likely cause, and not a proven one.

No limit or scenario changed. The seeds left the phase that keeps real time, since work at idle priority still takes the host's processors. That costs about 50 s, and its gain was not measured. `.ci/run` now prints the host's share of that phase.

On a clean clone of `a36256c2`, on two cores of a busy machine with an empty build cache, `make build` took 132 s, `make demo` 75 s and `make test` 538 s. All passed, and so did `make install-test`.
So `make test` misses its eight minutes, and the README now says nine.
