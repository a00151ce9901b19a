# The CPU of a duty

**2027-01-05 · commit 185e963 · holds**

**Result:** We missed every target for CPU. On a quarter of each scenario, a duty costs 1.27 times what it did at `59370f2` in calm, 1.47 times in clusters, and 0.84 times in storm.
[older-figures](../evidence/older-figures.md#against-59370f2) has the runs. No one thing is left to remove.

**Problem.** We wanted a duty to cost 0.6 of what it did at `59370f2` in calm.yaml, 0.75 in clusters.yaml and 0.35 with every duty on.
The work since that commit had gone the other way. At `f55d55c`, single runs of a quarter of each scenario cost 1.64, 1.68 and 1.14 times as much, and storm 1.39 times.

## How it was measured

A *quarter* of a scenario has 150 operators and 10,000 validators on 8 cores. Each operator has its usual seats, and each core its usual load.
But an operator has 149 peers, not 510, and four times as many proposals.

Such a machine's speed moves by a third between two runs. So for the small changes, the variants **shared one network** of 60 operators on 4 cores, by operator id.
They were rotated over as many runs as there were variants, and we read each process's CPU clock. Those runs agree within 3%.

`perf record -e cpu-clock -g` on 40 operators of a quarter, in % of their samples:

| | blst | datagrams and links | engine, driver and wire | scheduler | Go's monitor | HTTP, JSON and SSZ | fsync |
|---|---|---|---|---|---|---|---|
| calm at `f55d55c` | 31 | 20 | 17 | 11 | 6 | 8 | 3 |
| storm at `f55d55c` | 24 | 17 | 11 | 12 | **28** | 5 | 2 |
| storm, with the monitor's slack | 27 | 21 | 14 | 17 | 7 | 6 | 3 |

## What we changed

### Only the monitor thread gets timer slack

[Timer slack](cost-of-a-message.md#timer-slack) used to cover the whole process. So it served only an operator on one thread, and never the devnet's own operator program, whose timers are the network's delays.
In storm the monitor took 28% of all CPU.

| Option | Verdict |
|---|---|
| Slack for the whole process, and `timerfd` for the lab's delays | It would make the lab cheaper, and no real operator |
| Write to `/proc/TID/timerslack_ns` | That takes `CAP_SYS_NICE` for any thread but one's own |
| **Chosen:** send the monitor a signal, whose handler sets the slack | Timers stay punctual, the program no longer executes itself again, and any number of threads gains |

It rests on the monitor being the process's second thread, which a test checks. A thread that the monitor starts would inherit the slack, so four spare threads are started first.
Storm's quarter went from 17.6 to 12.7 ms a duty, together with the next change. Part of that gain is the lab's alone: a real operator on one thread had the slack before.

### A sample is asked for reports

After a start, an operator [asked all of its peers](../evidence/storm-after-the-third-edition.md) for reports, in case its lowest sources must fall.
They need not if the chain has justified the epoch before. Our own node may be wrong about that, so the operator asks 24 members what their nodes say.
If 18 bear our node out, it asks no more in that epoch. Otherwise it asks all the others one slot later. With no finality, or with 24 peers or fewer, nothing has changed.

| Option | Verdict |
|---|---|
| Ask only after the planned slot | A misled member would ask too late, when the others may have restarted too |
| Trust our own node | The asking exists for the case that our node is wrong |
| A sample of 48 | Built first. It was still about 8% of a run of 16 slots, by our estimate |
| **A sample of 24** | Chosen. If a third of all nodes are misled like ours, a random sample bears them out 4 times in 100,000 |

Safety never rested on the asking, and the model lets any member ask at any time. So the model is unchanged.

### One fsync and one submission

A slot's nine votes decided a few milliseconds apart, and took three fsyncs. Now a vote waits for the operator's other votes, for one grace at most, and again before it is submitted.
A duty that is four graces old waits for nothing, so storm's slowest duties do not pay.

| In one network, ms of CPU for each operator and slot | |
|---|---|
| before | 9.26 |
| a trial: hold every signature 40 ms, and every submission 60 ms | 8.22 |
| a trial: sleep 5 ms after a datagram, to read more at once | 8.98 |
| for comparison: sign from [the table](a-table-for-the-few.md) always | 7.97 |
| before, in a second series | 9.09 |
| **hold only while another vote is under way** | **8.20** |

The sleep gained 3%, and would stall the whole process on every hop. We left it out.
An earlier trial of 10 ms [had gained nothing](cost-of-a-message.md#what-did-not-pay): the votes lie further apart than that.

### How long a collector waits

On a full machine, a quarter of the collections had heard every member, and still lacked a partial after the grace of 50 ms. The median gap was 72 ms.
In storm it was 30% of them, with a gap of 91 ms, and the slowest duties spent 44 ms of their 605 in that wait. One fixed wait suits neither. A collector that has heard every member now waits:

- for the grace. While the task is under four graces old, it waits up to twice the time that the last member took to be heard;
- but not beyond eight graces after the task began, since a slow duty gains more from a pairing than it loses. A slow signer of our own moves that limit back;
- and, if only its own partial is missing, for half of the duty's time. A pairing would only add to its backlog.

A member that has not voted is still not waited for. Those collections were 2 to 17% on a full machine, and each still costs a pairing.

**Our first rule failed.** At `63fe208` a collector waited for any member until four times its own signer's delay had passed, and for a far one until eight graces.
A liar that votes and gives no partial got all of that time. With the busiest operator lying, the p99 of all duties was 336, 303 and 323 ms, against 213, 185 and 180 with none.
Now only a young duty waits longer than the grace. That gave 216, 213 and 270 ms, against 177, 199 and 146. So one run is still far over the limit of 25%, and we have not traced it.

Wrong guess: that the measured round trip to the missing member would say how long to wait. Two members meet every fifteenth slot, and the first measure comes after the threshold.

### A registration's signature is kept

Its message changes every 16 epochs, and was signed in each. Now each member submits the signature that it has kept.
We had [thought](duties.md#what-it-costs) that a restarted member could not get the signature back. It needs no new frame: that member sends its partial, and the others answer with theirs.
An operator of the last release does just that in every epoch, so the two releases work together.

**calm-all-duties.yaml does not show this gain.** It lasts half an epoch, so each of its registrations is a first one.

### Smaller things

- An operator that has just signed a message over 32 times makes the table for the next one at once. The same operators use the table as before, and each saves about 4 ms a slot.
- An operator with a dealer's keys and no pool looked for one every 2 s. It now does so once a minute. Only the lab has such operators.
- The raw clock is read through the C library, with no system call. Its share fell from 1.5 to 0.6%.
- Garbage gets as much room as the live heap takes, or 7 MiB if that is more. It used to get both the live heap's size and 8 MiB.

## Argued, not built

- **The next epoch's selection with this epoch's vote.** To share a datagram with a vote that goes to every member, the partial must be signed before the PREPARE, which puts it on every attestation's path.
  It also takes a new kind of duty, and a first epoch would sign both selections. It is the largest gain left with every duty on.
- **One loop for datagrams and the engine.** The hand-overs between goroutines are 3 to 4% of the profile.
- **`engine.State()` at every step** did not show in any profile.
- **Unmapping the program's pages after the start.** It would take up to 19 MiB off the resident size, and free nothing: those pages stay in the page cache.
- **A smaller program.** The SSZ library looks methods up by name, so the linker keeps every exported method.

## What failed

calm.yaml at full size did not start on one machine of 8 cores at `f55d55c`. After six minutes no operator had all of its links, where `59370f2` took 77 s.
A knock timed out while the callee waited for a processor, and was made again, which kept both busy. A caller now waits 10 s longer for a peer that was too slow the last time.
With 200 operators on one core, 84 had their links after 150 s. Now the set-up takes 76 s, and at `59370f2` it took 38: one run each. We have not repeated the full size.
