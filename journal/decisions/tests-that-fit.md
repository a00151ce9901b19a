# Tests that a small machine cannot fail

**2027-01-05 · commit 2209362 · holds**

**Result:** `make test` no longer runs the real-time scenarios beside other work, and runs only five of them. `make scenarios` runs them all, half as many at once as before. No scenario was dropped or changed.

## The problem

At `cfc4093`, `make test` passed 5 times of 16 on fresh two-core machines, in 9 to 12 minutes. Five tests failed: one in 7 runs, two scenarios, and both walk-throughs.
[The schedule](ten-minutes.md) had been made to fill both cores. But a test that keeps real time needs cores that are idle.

We ran that commit twice more on such machines. Both runs passed, in 9 min 38 s and 9 min 42 s. This is where the time went:

| | Elapsed | CPU |
|---|---|---|
| compiling the programs, and then the tests | 37 s and 46 s | 160 s |
| all tests that start no operator, one package after another | 2 min 15 s | 140 s |
| the tests with real processes, beside some of those | 8 min | the rest of 14 min |
| among them, a walk-through | 198 to 255 s | |

## What was wrong

| Test | Cause | Cure |
|---|---|---|
| `TestOperatorGoesOnWhenNobodyReadsItsLog` | The test was wrong. It vouched once the operator ran, but an operator refuses a vouch until it has placed its start | It waits for that |
| `TestFsyncCompletesBeforeThePartialIsWritten` | The test was wrong. `strace -yy` holds the operator for seconds on a host with many sockets | `strace -y` |
| The walk-throughs | They ran at low priority and outside the budget. Their key derivations got only what the scenarios left | Each waits until two cores are free |
| `far-and-late`, `two-clocks-ahead` | **Not reproduced**: see below | Half as much runs beside them, and on two cores `far-and-late` runs alone |

We tried to starve those two scenarios at `cfc4093`, on two cores. Every duty landed in every run. This is the slowest duty of each run, in ms:

| | alone, twice | 2 busy loops | 6 busy loops | beside three scenarios | The limit |
|---|---|---|---|---|---|
| `far-and-late` | 801, 806 | 815 | 830 | 875 | 1,000 to 1,100 |
| `two-clocks-ahead` | 251, 249 | 262 | 290 | 263 | 500 for a vote that waits, 1,000 for a block |

So `far-and-late` has 200 ms to spare by design, and other scenarios take more of that than busy loops do. Their slots all begin in the same moment, and the kernel favours a process that has just woken.
We found no fault of the operator. We cannot exclude one in `two-clocks-ahead`, whose failed run was not kept; the clock code that it ran has since been replaced.

## Options

| Option | Two cores, empty cache | |
|---|---|---|
| As before: fill the scenarios' pauses with other tests | 9 to 12 min | Failed 11 times of 16 |
| Everything in `make test`, at a load that two cores can carry | over 30 min | Too slow to run before each change |
| **The packages first, then a few scenarios alone; the rest in `make scenarios`** | 5.2 to 7.6 min | Chosen |

The few are those with the most time to spare, and they cover what only a real process shows: a DKG over sockets, kills, an old disk, a power cut, a liar, the order of fsync and send, and a blocked log.
New tests of whole operators go into [virtual time](virtual-time.md), where load cannot fail them.

The pool's log then brought SQLite and a minute more of tests, and the slowest machine took 7 min 53 s. Leaving out `go vet` gained nothing that we could measure.
So the tests that only repeat a check over many seeds or steps moved to `make sweeps`. One pattern in the Makefile both skips them here and runs them there, so none can fall between the two. `.ci/run` runs all three targets.

**Wrong guess:** that `nice` keeps a heavy test out of the way at no cost. It does keep it out of the way, and then the heavy test is the one that times out.

[The last runs](../evidence/third-edition-runs.md) has every result.
