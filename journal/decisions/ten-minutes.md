# `make test` in ten minutes on two cores

**2027-01-04 · commit 0ef1bd9 · replaced by [tests-that-fit](tests-that-fit.md)**

**Result:** Scenarios run side by side according to their size, and tests that read no clock fill their pauses. `make test` went from 715 to 500 s on two cores, with no test weakened.

**The problem.** With DKGs, walk-throughs and every duty, the tests had outgrown their limit. None was to be weakened, and no scenario's timing changed.

**Where the time went**, pinned to two cores of a machine that others were using too, from an empty build cache:

| | Elapsed | CPU |
|---|---|---|
| compiling | 137 s | 171 s |
| unit tests and the simulation | 130 s | 163 s |
| the scenarios, six at a time | 448 s | 426 s |
| in all | **715 s** | 760 s |

The scenarios sleep through 1,716 s of slots, and left the cores half idle. But more of them cannot simply run at once. Their slots all begin on whole
seconds, so their work comes in the same moment, and it differs tenfold: some 40 ms a slot for four operators, 130 ms for ten, and 500 ms for ten with every duty.

| Option | Elapsed | |
|---|---|---|
| Nine at a time, with the tests that read no clock run at idle priority in the scenarios' pauses | 382 s to the scenarios' end | **Failed.** The three scenarios with every duty follow each other in the alphabet, so they ran together, and one lost two aggregates |
| **The same pauses, but the scenarios that run together share a fixed budget, by their size** | 412 s to the scenarios' end | Chosen. Size is operators times the largest committee, thrice that with every duty (`e2e/turns_test.go`) |

The budget is less than six scenarios at a time could take at their worst, so the peaks are lower than before, although the mean is higher.
Tests with timeouts of their own (`p2p`, `coordinator` and others) would starve at idle priority. They are compiled in the pauses, and run afterwards: the longest first,
and eight tests at a time, which took that part from 97 s to 50 s.

**The last measurement**, at 98b88c3, which has the browser's tests and the kills during DKGs as well: **500 s** from an empty cache, of which the first 55 s compile. It takes 801 s of CPU,
so no schedule could go under 400 s. Of three runs with this scheduler two passed. In the other a test read half of `cluster.json`, which is now written whole.

All but the first measurement had priority over the machine's other users on their two cores, so 715 s is somewhat too high. None was on a real two-core machine.

**Left out of `make test`:** only what was never in it. `make endurance` takes half an hour.
