# The slot after a restart of all

**2027-01-10 · holds**

**Result:** The slot was lost to a deadlock, and not only to a lack of processors. A duty whose list arrived in its own slot called for no links. With both changes below, it landed 93%, 99% and 99% on three new seeds. They were not run apart at that size, nor in turn with the old build, and [the stressed p99 of those runs](../evidence/tenfold-on-one-machine.md#667-operators) was worse.

## The problem

With 667 operators on 32 cores, the slot after the restart landed 42%, 91% and 47% of its attestations, against a target of half. We suspected the CPU of a start, the pacing of the start check, and the host.

An 11-slot run with the restart in slot 9, at 9c2a9575 with seed 9861, landed 62%. A stray compiler took under two of the 32 cores. `perf record -a -g` gave these CPU-seconds, by the time since the slot of the kill began:

| Time, s | Idle | What ran |
|---|---|---|
| 1 to 3 | 3 | the kernel ends 1,334 processes: 52, of which 34 wait for its lock on free pages |
| 6 to 9.5 | 1 | the starts. The pool's definition takes 33, the vaults 14, and the collector 19 |
| 9.5 to 12 | 5 | handshakes 18, and the one chain 5 |
| 12 to 14, the next slot | 6 | **half of all the work on lists of duties**, and handshakes 7 |
| 14 to 16, before its deadline | **34** | hardly a handshake |
| from 16 | 1 | handshakes, as the rush ends |

351 operators then said that too few peers had told their clocks. The start check took 3.

## The cause

A list of duties told the dialler only of slots that had yet to begin. For a duty under way, a waiting frame was to hurry the dial. But after a start a member votes only once 2f peers have told their clocks, which takes links. So two members that both had their lists late sent nothing, and waited until [the rush](dials-between-duties.md) was over.

That would explain why the share followed the host's waits so steeply: a second more for the starts puts most lists past the slot's beginning. One operator with a slow beacon node was safe, since its peers dialled it.

## The options

| Option | By itself |
|---|---|
| **A duty calls for its links until its deadline, unless it is of the start's slot** | `TestLinksComeUpForADutyWhoseListArrivesInItsOwnSlot` failed before, with the same words in the log |
| **Cut the definition's JSON into tokens ourselves, and hash it three times where it was seven** | One operator of that run, alone, until it logs `started`: the least of 11 starts fell from 114 to 83 ms of CPU, and from 120 to 88. A third series, on busy cores, had 102 and 101. The medians were too noisy to use. The two were not timed apart |
| Read the vault's peers in one pass | Not built. They take 5 of the 14, but a record of version 1 needs the careful reader anyway |
| Collect less often during a start | Not built. It would raise each operator's peak of memory |
| Look the unlisted validators up later | Not built. That was 9 of the chain's 12 seconds. We did not check whether a real node's lists would leave as many out |
| Stop all processes, and only then kill them | Not built. It might cure the lab's late kills of one earlier run, if those waited for the kernel's lock too. Here the last kill was 6 ms late |

## Wrong guesses

- That the start check's pacing held the links up. It asks a new link at once.
- That the host explained it. This run had a quiet one.
