# One driver for the operator and the simulation

**2027-01-04 · commit 8a82b9e · holds**

**Result:** A real process and the simulation run the same driver, at the same cost in production and 7% more in the simulation. New seeds found two ways in which a resumed snapshot broke the epoch plan: one was fixed, and one is now a stated limit. `make mutants` catches 32 planted bugs, where it had 12.

**Problem.** The simulation had a driver of its own, written by hand to do "what package operator does". It had one beacon node, whose clock was always right.
It never retried a submission, never took back a needless pairing, and ran no tracker. Each new action of the engine had to be carried out twice. Seven planted bugs in the handling of clocks had survived the package tests and 800 seeds.

## Options

Only the first was built, so the others have reasons and no numbers.

| Option | |
|---|---|
| **A loop with callbacks, over a small `Platform`** | Chosen. The driver's state belongs to one loop. Blocking work is a plain function that the platform runs beside the loop: a goroutine in production, an `iter.Pull` coroutine in the simulation. |
| Keep the goroutines, and replace channels, contexts and sleeps by an interface | The simulation would need its own `select`, cancellation and mutexes. That is a second scheduler to trust. |
| `testing/synctest` around the real operator | Its clock is fake, but the order of goroutines is not drawn from a seed, so a failure cannot be replayed. It also has one clock for all operators, and exists only in tests. It was later built beside the simulation: see [virtual-time](virtual-time.md). |

Two things changed in production. Saving plans and signing now share one worker: they already waited for the same lock on the store, and a coroutine cannot wait for a mutex.
And a starting process looks at its clock four times a second even while a beacon node hangs. So a stall of over a second now moves the start there too; before, it took over five.

The beacon client's choice of which duties to fetch, and which head to pass on, became a state machine, `beacon.Lists`, which the simulation runs. The rest of the client is goroutines and HTTP, and is still simulated.
So the simulation does not test the ranking of nodes, their health, or the dialects: `sync_distance` never gets past the client.

## Numbers

| | Before (526d1ea) | After |
|---|---|---|
| Statements of `splitkey` | 9,492 | 9,983 |
| in packages that the simulation links | 3,406 (36%) | 4,883 (49%) |
| that the simulation's tests run | 2,294 (24%) | 2,891 (29%) |
| of the driver | 0 | 225 of 262 |
| of the tracker | 0 | 165 of 223 |
| of the beacon client | 0 | 65 of 853 |
| of the recovery | 302 of 332 | 376 of 396 |
| CPU for seeds 1 to 200 | 60.5 s | 64.8 s |

The linked share flatters: it counts the whole beacon client. Most of the remainder is the pool, the DKG, the links and the commands.

Real processes: 3,000 validators on 10 operators, 16 slots of 2 s. The old and the new driver ran side by side, three times, on a busy machine. Every duty landed.

| | Operators' CPU, s | p50, ms | p99, ms |
|---|---|---|---|
| old driver | 10.6, 9.7, 9.1 | 105, 86, 57 | 204, 165, 177 |
| new driver | 10.7, 9.9, 8.6 | 113, 87, 55 | 218, 154, 149 |

## What the new seeds found

Both findings are snapshots that resume with their wall clock and their monotonic clock where they stood.

1. The nodes' clocks were read every four slots, and carried forward on the monotonic clock. So the old readings agreed with the wrong time, and the process wrote a second plan, or gave a signing limit that was too low.
   18 of the first 600 seeds from 3,000,000,000 broke a safety check. Now each slot needs a reading of its own, and a signing limit needs one under a second old.
2. After that, 1 seed in 2,000 still wrote a second plan. The snapshot had been away for 1.8 s, which a `Date` header cannot tell from a cached one.
   This was not fixed. The promise now asks for an absence of 3 s or more, and the seeds keep to that.

At the commit above, no check failed in 2,500 seeds from 3,000,000,000 (286,039 duties), nor in 2,500 from 4,000,000,000 (285,913 duties).
A build that trusts its disk was slashed in 428 of the first 1,500 seeds from 4,000,000,000.

## The planted bugs

`make mutants` took 93 s on 12 cores, since each bug names the seed that caught it. All twelve known weakenings of the plan are among them.

| Caught by | Bugs |
|---|---|
| a slashing, or an overlap at a handover | 22 |
| a step of the safety argument: a second plan, a partial before its slot, a start placed too early | 4: `plan-before-its-epoch`, `slot-not-begun`, `begun-by-any-node`, `start-by-the-earliest-node` |
| the older checks on fsync, deadlines and agreement | 5 |
| a property test | 1: `no-surround-check`. The plans never let a source fall, so the store's rule was not needed in 400 seeds |

## Wrong guesses

- **That the old baits would tempt a planner.** They list a validator's old slot beside the new one, and a planner takes the earlier. The simulation needed a node that shows another draw altogether.
  The build that trusts its disk still passes `old-disk-and-bait.yaml`; the build with no plans at all is slashed there.
- **That each weakening would soon end in a slashing.** `slot-not-begun` survived 1,500 seeds, because a second rule stops all signing once clocks differ by over a second.
  `plan-before-its-epoch` took 1,265 seeds to slash a validator, and 13 to write a second plan. So the simulation now checks the argument's steps as well as its conclusion.
- **That one lowest source for all validators needed only two sources in an epoch.** It survived 1,500 seeds. The plot hid some validators too late: a member keeps a slot that it has once been told.
- **That 17 of 600 seeds had found lost duties.** The new baits spoil a plan for the whole epoch, as a reshuffle does, and are now excused for as long. The simulated client had also never withdrawn a list at a reorg, as the real one does.
