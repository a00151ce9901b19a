# Saying why a duty was missed

**2027-01-04 · commit 6ba761b · holds. [concerns](concerns.md) and [right-votes](right-votes.md) add to it**

**Result:** The engine notes times during each duty, and reports one duty trace at the deadline, from which the tracker names the reason and the culprits of a miss. That costs 2 to 3% of CPU and under 1 MiB.

**The problem.** A miss left one line in the log, with "the last thing that went wrong" in the slot, which could belong to another duty. The line named no
member. Duties in slots that a paused process slept through were not counted at all. And the scenario calm is at its limits of CPU and memory, so the cure had to be nearly free.

## Facts in the engine, the verdict outside

| Option | |
|---|---|
| an action for each step of each duty | not built: a lock and an allocation for every frame |
| watch the engine's events and actions from outside | not built: it must decode each frame again, and cannot know what the engine made of it |
| **note times in the task; one action at the deadline, with the duty trace** | chosen. Nothing reads the notes before then, so they cannot steer signing |

The tracker (`internal/node/tracker`) has no goroutine or timer. It keeps 4,096 duties and 256 misses, and builds timelines and percentiles only when asked.
The price is that a duty shows from its deadline on, not while it runs.

Before (9492400) and after (55362be), with calm's 300 seats an operator. The two ran side by side on a busy 32-core machine.

| Run | CPU before, s | after | Largest operator before, MiB | after |
|---|---|---|---|---|
| 50 operators, 16 slots | 8.71 | 9.51 | 30.4 | 30.7 |
| the same, with `perf` on the later build for 60 s | 9.03 | 10.32 | 29.7 | 29.5 |
| 50 operators, 96 slots of 2 s, which fills the tracker | 51.5 | 52.5 | 34.5 | 35.4 |
| 20 nearly idle operators, 12 slots | 0.73 | 0.75 | 22.7 | 22.3 |
| 25 operators, 16 slots, four runs each (after: with bc6f4d3) | 3.61 3.58 3.74 3.89 | 3.79 3.77 3.86 3.82 | 29.1 | 28.8 |

The first pair gave 9%, so we repeated it in both orders: the last row gives 2.8%, while two copies of one binary, side by side, differed by up to 3.9%.
The profile puts 1.6% in the new functions, part of which the old count also spent. So it is **not free: about 2 to 3% of CPU, and under 1 MiB**. It was not measured with 600 operators.

At 30,013 seats (whale.yaml, on two cores, under load) the status overview took 27 ms and 14 kB, and the metrics 13 ms and 11 kB. The whale peaked at 165 and 170 MiB in two runs of six slots.

## What the outcome may claim

Only f + 1 members collect, so the others never see the signature. Telling them would take more frames, which are most of a duty's cost.
The others say `signed`, and nobody says "landed". A collector says `submitted` only once its node has accepted, so a node that refuses blocks shows as a miss.

## Metrics without the usual library

A program that only serves `/metrics` took 6.8 MiB and had an 8.4 MB binary. With client_golang 1.25 it took 10.1 MiB and 12.7 MB, and nine more modules.
3.3 MiB is more than all the tracking, in a process whose target is 50. The text format takes 40 lines, and `promtool` checks it in a test. The engine's notes, the tracker and the API added 0.2 MB to the binary.

## A scorecard that a Byzantine member cannot use

The scorecard is the pool's rating of each operator, made from what the other members report.
Votes and partial signatures are authenticated by the link alone, so a member cannot prove what another sent. The pool has only their word.

| Option | Why not |
|---|---|
| the mean of all reports | one Byzantine member of four adds 33% to anyone |
| the median over all of an operator's peers | Byzantine operators can be the majority of its peers, and still only f of each committee |
| **for each seat, the (f + 1)th worst report** | chosen. A property test lets f members say anything |

A Byzantine member could still make honest members *see* a fault, by leading a round and leaving one of them out. So only attestations count, whose first round has no leader.
With one `mixed` Byzantine member among seven operators, and two nodes late enough to split 99 first rounds, the honest six marked each other absent, late or lying in 0 of about 15,600 member traces (what one member saw of another in one duty).
The Byzantine member scored 31.8% and was caught lying. A Byzantine member can still keep a restarted member fenced for longer, and that shows as the member's absence.

## A wrong guess

Lies were first recorded in the duty trace. Every test passed, and then the whale's status showed all well beside a peer that had told 4,436 lies.
That peer had been caught in its first RANDAO reveal, which has no duty trace, and a suspect's partials are not checked again for 64 slots. The engine now reports a lie by an action of its own.

## A later change: a status that cannot look says so

`e2e/truth_test.go` gives each of seven operators a lasting fault, and asks each in seven ways. Before the change, every one of them said "0 stopped". `doctor` passed a fenced operator,
`vouch` reported success on an operator that was not placed, and an operator past an unknown fork said "ready" and blamed its beacon node. Each view had worked out its own verdict. Now all read one list of problems.

An operator that cannot sign takes no part, and so cannot see whether the other members sign. It used to count itself as one failing member, and the rest as sound.
We weighed a third count, "unknown". That would have left `"stopped": 0` in the JSON and the metrics, which is what a tired reader looks at. So such a validator counts as stopped, and `stopped_here` says for how many that may be true only here.

The test also asks a fenced operator every 2 ms across an epoch's start. That found a gap: the fence vanished from the status until the new epoch's source had come.
