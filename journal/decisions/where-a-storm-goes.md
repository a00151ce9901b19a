# Where the CPU of a storm goes

**2027-01-08 · holds**

**Result:** At full size a duty in storm.yaml cost 19.8 ms at `afa23cd0`, in one run, where it cost 29. That includes other changes, to consensus and the curve. **The target of 6 ms is missed.**
A calm duty and an idle operator cost what they did, measured against `943b0e31` on the same cores.

## How it was measured

`perf record -e cpu-clock -g` over whole runs of 100 and 200 operators on five cores, each with 300 seats. Other work shared the machine, and a signature check took from 1.2 to 2.4 ms.
So two runs cannot show a change of under a third. For small changes, four variants shared one network of 100 operators with no faults, by operator id, and we compared their CPU for each frame. Equal variants came out up to 4% apart.

Apart from [the relays](links-in-order.md), an honest operator's share of a duty was, in ms:

| | Before, 200 operators | After, 100 operators |
|---|---|---|
| Go's scheduler, with the kernel's switches | 3.0 | 2.4 |
| Go's monitor thread | 2.2 | 0.8 |
| sending datagrams; reading them | 1.7; 1.2 | 1.1; 0.5 |
| the engine and the driver | 2.0 | 2.7, of which 0.5 is the new sightings |
| the lab's delays, with the frames that they hand over | 0.8 | 0.5 |
| growing the stacks of new goroutines | 0.4 | 0.2 |

## What we changed

| Change | Gain |
|---|---|
| The datagrams' system calls and the raw clock go past Go's scheduler. The clock's call into C had woken the monitor at each step | with the next row, the monitor fell from 2.2 to 1.3 ms among 200 operators. The clock was not measured by itself |
| One alarm, a `timerfd`, for all of the lab's delays | 0.3 ms, and some of the monitor's. That gain is the lab's alone |
| One acknowledgement for a duty, and no timer on a link for a frame that its flow watches | 1.1 datagrams for each frame. **It costs** 500 ms more for the first loss on a clean link, but never for a block or near a deadline |
| The same for views, profiles and plans; and a repair waits if we have come to it late | 0.4 to 2.7 repairs for an operator and a slot among 100, where 200 had 18. All but a few were needless |
| An absent peer that has answered is asked again only after a further absence | not measured by itself |
| Work beside the loop, and a submission, let the frames that have come go first | 2.7% for the first, and 4.1% for both, which is at the edge of the noise |
| An attestation's bytes and root without reflection | 2% of the samples after a block, by the profile |
| A block's outline is parsed once, not at each piece | some 120 ms for a committee and a block of 6 blobs, by the profile |
| A small heap is collected at the deadline | none in CPU. It moves the collection out of the votes' way |

## What did not pay

| Tried | CPU for each frame |
|---|---|
| Huge pages for the whole heap, made once, outside the measurement | 11% less |
| The same as a product would have it: for stretches half in use, and again after each collection. The commit "Give up huge pages" removes it | 3% less during duties, and 1 to 9% more in all |
| The lab's frames delivered on a grid of 5 ms, to see what fewer wakings could gain | 3% less |
| A second of slack for the monitor | 8% less. But on one thread, a slow disk or a ceremony would then hold the votes up for that second |

- **Wrong guess: that wakings are the cost, and one loop for the socket, the timers and the node would remove it.** While the cores are full, frames pile up by themselves: 90 frames took 149 switches, the monitor's included. So we did not build that loop.
- **The selection's partial with the vote** is not built either. With every duty on, selections and registrations took 7.5 of 18.6 ms, and all datagrams together 2.4. It would also move a signature into the half second after the block.
- Liars were 3 to 6% of the CPU, and send no flood in this scenario.

## The distance that is left

With the full scenario's load on each core, the cores are full for 320 ms after a block. The skeleton's duty takes 1 ms, and this one 8.3 in that time, with the chain's part:

| engine | pairings | datagrams | scheduler and monitor | the lab's chain | sightings | HTTP | fsync | the rest |
|---|---|---|---|---|---|---|---|---|
| 20% | 17% | 10% | 11% | 8% | 8% | 7% | 5% | 14% |

A step of the engine takes some 25 µs there, with no function that stands out. We take that for cold caches, but have no counters to show it.
An operator also makes about three fsyncs, pairings and submissions in a slot. One of each would save a fifth, by our estimate, and make the first duties wait for the last.
Outside that time, each crash has every operator tell its fellows twice about the lost link. Asking only when somebody wants to stop would save about 1 ms a duty, also by estimate.
