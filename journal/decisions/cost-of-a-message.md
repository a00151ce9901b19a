# What a message and a wake-up cost

**2027-01-04 · commit d2f931e · holds**

**Result:** Timer slack of 10 ms saves 17 to 18% of an operator's CPU, and switching off Go's periodic garbage collection saves 1 to 2.6%. Nothing that we tried on the links, the beacon client or the disk reached 3%.

**Problem.** With the [pairings gone](checking-partials.md), a calm duty is some 42 small frames and 4.5 signatures, and only a third of its CPU
was cryptography. The target is 5.5 signature checks a duty, idle time included.

**Choice.** Two settings of the process, both in `internal/node/operator`. The links, the beacon client and the disk are unchanged:
nothing that we tried there reached 3%.

## How it was measured

A quarter of calm.yaml with the same load on each operator: 150 operators, 10,000 validators, 6 slots of 3 s, no partials
recorded, on a 32-core virtual machine under other load. Separate networks side by side were too noisy: two that do the same
thing came out up to 7% apart. So the variants **shared each network**, by operator id, rotated over as many networks as
variants, and we read each process's CPU clock. Figures are ms of CPU a duty, and compare only within a column.

`perf record -e cpu-clock -g` on 40 operators, in % of their samples:

| | blst | Go's monitor thread | link writes | link reads | engine and driver | scheduler | HTTP, JSON | fsync | garbage collector |
|---|---|---|---|---|---|---|---|---|---|
| before | 32 | **16** | 11 | 8 | 10 | 7 | 6 | 5 | 3 |
| 5 ms of timer slack | 36 | 4 | 13 | 9 | 12 | 6 | 7 | 6 | 4 |

## Timer slack

Since `63fe208` [only the monitor gets the slack](cpu-of-a-duty.md#only-the-monitor-thread-gets-timer-slack), and garbage has less room.

Go's monitor thread sleeps 20 µs at a time while anything runs. On one thread it also takes the processor away from each cgo
call or system call that outlasts one sleep, and that keeps the sleeps short. Linux's *timer slack* lets the kernel end such a sleep late. `strace` counted 473 sleeps and 104 futex calls
for 199 writes; with 5 ms of slack, 63 and 30.

Each column is one series of runs, in ms of CPU a duty:

| Slack | | | | | | | |
|---|---|---|---|---|---|---|---|
| 50 µs, Linux's default | 8.61 | 10.11 | 10.53 | 9.62 | 9.33 | 10.07 | 8.97 |
| 1 ms | 7.81 | 9.41 | | | | | |
| 2 ms | | | 9.60 | 8.87 | | | |
| 5 ms | 7.38 | 8.79 | 9.14 | 8.28 | 7.93 | 8.58 | 7.57 |
| **10 ms** | | | | | **7.73** | **8.33** | **7.35** |
| 20 ms | | | 8.62 | 8.03 | 7.50 | 8.02 | 7.08 |

10 ms saves 17 to 18%. The price: a timer may ring 10 ms late, and a slow fsync may hold the thread for two of the monitor's sleeps before the votes
move to another thread. 20 ms would save 3% more, but is too near the 50 ms that the engine waits for a last partial signature or a block. In calm only a proposal's start
waits for a timer. We saw no change in latency (p99 224 ms before, 226 ms after, one run), though the machine was too busy to show a small one.

- A thread can set only its own slack, and the monitor starts before `main`. So `splitkey run` sets it and executes itself again.
  A C constructor did the same in the other rows, but cannot ask how many threads Go will use.
- The operator sets the slack only if it runs on one thread. With more, Go's scheduler sleeps 3 µs before it steals work, and slack stretches that. This is caution
  from reading its source: on two threads we measured some 18% less CPU and no harm, but never on a quiet machine.
- The devnet's own operator program does not set the slack, since its timers are the simulated network's delays.

## The garbage collection every two minutes

Go collects garbage every two minutes whatever the heap does. With 510 idle links that takes 5 to 9 ms, where a slot's work takes
about 13. Operators that started together also collect together, and the timer that wakes them is often a slot's start:
of 150, 112 had such a collection in 16 slots, 44 of them in the same slot. Only switching the garbage collector off stops these collections,
so the operator does, and after each collection moves the memory limit to twice the live heap and some spare room.
`GOGC` or `GOMEMLIMIT` in the environment overrides this. With 16 slots of 12 s, in ms of CPU a duty:

| Links | Spare room | Go's default | Ours | Peak RSS, MiB |
|---|---|---|---|---|
| 150 | 4 MiB | 5.97 | 6.27 | 25 to 26 |
| 150 | **10 MiB** | 5.88 | 5.81 | 24 to 30 |
| 290 | **10 MiB** | 6.94, 5.93 | 6.77, 5.77 | 28 to 34 |

The gain grows with the links: 1%, then 2.6%. We did not measure it at 510. Why 4 MiB lost, with half as many collections,
we do not know; it was one run. Under `lie-flood.yaml` an honest operator now peaks at 37 MiB, against 25 when calm.
The spare room has since gone down to 8 MiB, when the share database and a larger program took 3 of the 4 MiB that calm had left below its target of 50.

## What did not pay

| Tried | Without | With |
|---|---|---|
| raw socket system calls, on 1 ms of slack | 8.33, 8.23 | 8.09, 8.11 |
| the same on 5 ms of slack | 9.14, 8.28 | 9.36, 8.43 |
| raw socket system calls in place of 1 ms of slack | 8.33, 8.23 | 9.01, 8.83 |
| writing from the caller, with no writer goroutine | 8.33, 8.23 | 8.30, 8.18 |
| `SCHED_BATCH` | 7.81, 9.41 | 7.79, 9.40 |
| waiting 10 ms to gather more for each fsync and submission | 7.10, 6.99 | 7.29, 7.13 |
| no collection at all, in a run of 18 s | 8.33, 8.23 | 8.25, 8.22 |

- Wrong guess: raw system calls halve the cost of an echo ([links.md](links.md)), so they should help here. What they save is the monitor's
  wake-up, and in an operator the signatures and the fsync wake it anyway.
- Wrong guess: the goroutine for each write. It is under 1%; four fifths of a write is the kernel, which on loopback delivers too.
- Wrong guess: timers after the work is done. In a 12 s slot an operator wakes once more, at the deadline, for 0.2 ms of 13.
  The trace shows no ping. Pure and delayed ACKs are 0.1% of the samples, JSON 1.3%, and all read calls, empty ones included, 4%.

The profile that is left is flat, and most of it outside blst is the price of a frame with cold caches. Only fewer frames would change that.
[Datagrams](datagrams.md#cpu-and-memory) later bore this out: they cost what TCP did.
