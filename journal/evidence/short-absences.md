# Stopping and restarting a whole committee by signal

**2027-01-04 · commit 02f09f8 · holds**

**Result:** In 480 short absences of all the live members of a committee, no duty was lost outside the slots that they were away and the next. The old rule lost duties in 917 other slots, and failed on all 48 chains.

## The test

`make absences` runs `e2e/absences_test.go`. One member of four is dead throughout, so no duty lands without all of the other three. Each slot has two attestations and a proposal.
The operators are `splitkey run`, with no seam: the test reads `/proc/PID/exe` of every process, and counts a clean stop for each SIGTERM.
Since [planned-work](../decisions/planned-work.md), a second signal follows each SIGTERM, so that the absences keep their timing.

| Slots | Absences | Phases of the slot |
|---|---|---|
| 2 s | SIGSTOP for 0.3, 0.7, 1, 1.3, 2, 3 and 5 s. SIGTERM and SIGKILL, each with all down together for 0.3 s and for 1.9 s, and one after another within 0.6 of a slot | 0, 0.01, 0.15, 0.35, 0.5, 0.7, 0.85, 0.98 |
| 12 s, with a skew of 500 ms | SIGSTOP for 1.3 and 5 s; SIGTERM one after another; SIGKILL for 5 s | 0, 0.3, 0.55, 0.92 |

Those 120 absences run in both dialects, with and without finality. The verdict comes from what the chain accepted, and from the moments at which the signals were really sent.
Each absence is followed by at least one slot that must land whole, and the audit's timeline must agree that the absence was short.

## What was lost

The table counts slots that lost at least one duty. "The old rule" is 66dfd63 with this test added.

| | Chains that passed | Of 480 next slots | Of 2,572 other slots |
|---|---|---|---|
| the old rule | 0 of 48 | 365 | **917** |
| the epoch plan, at 1ea8b5a | 48 of 48 | 105 | 0 |
| with a reading of the clocks in each slot, at 64b13b6 | 47 of 48; see below | 104 | 0 |
| the same, at 02f09f8 | 48 of 48 | 104 | 0 |

The machine has 32 cores, and others used it too: its load average was between 3 and 73 as these runs began and ended.

Here is one chain of the compact test, which `make test` runs, without finality. A character is a slot: `a` for away, `n` for the next, and a capital or `!` for a loss. The last two slots are a new epoch.

    the old rule    ......................aAAN!AN!!N!!AN!AN!!!
    the epoch plan  ......................aAAn.aN..N..an.an...

With finality, the old rule lost the rest of the epoch. Without, it never came back.

The first edition's own programs, at 59370f2, were run by hand without finality. After one SIGSTOP of 5 s they landed 86 of 126 duties, and the run exited 0.
After one of 1.3 s, from 0.6 s into a slot, they lost nothing. A stall counts from the moment at which the process meant to wake, so a pause between two alarms goes unseen.

The compact test plays five absences on each of four chains. Pinned to two cores beside the two tests of the status, it took 89 s, and all three together 27 s of CPU.

## The one failure

One chain lost no duty that it should not have, but the test saw 20 processes where it wanted 21. The logs show all 21 starts. The test kept the processes by their pid,
and this machine, with 32,768 pids and about 180 forks a second, came round to the same pid every three minutes. The chain ran for 201 s. The pids were not logged, so that cause is inferred.
The test now counts each change of an operator's pid, and the whole sweep was run once more.
