# The half second after a block

**2027-01-10 · holds**

**Result:** In storm at full size, the stressed p50 fell from 358 to 413 ms to 290 to 320, and the p99 from 617 to 688 ms to 547 to 642. Most of that is an fsync that has left the vote's path. **The targets of 280 and 540 ms are missed, and a duty's CPU has hardly moved:** 0.95, 0.95 and 1.05 times `3fefb753`'s, for a target of 0.6.

## The problem

At full size the cores were 86% busy after each block, and an operator waited for a core seven to nine times as long as it ran: see [where the time goes](../evidence/where-the-time-goes.md).
[Ballots](one-vote.md) and [handed blocks](late-nodes.md) had gained nothing there. So the wait could fall only with the work in that half second, *the rush*.

## How it was measured

A *sixth* of storm has 111 operators and 7,400 validators, with the faults in proportion. On four cores it is about as busy as the whole on 32, with the same waits. `GODEBUG=cpu.avx512f=off` takes IFMA away, which the large machine lacks.
Other work shared the machine and its disk, and two runs of one build differed by a third in CPU. So where it could, a trial build switched a change on and off from slot to slot within one run.

`perf record -e cpu-clock -g` over 8 slots of `defaf691` on six cores with IFMA, in ms for each duty:

| | In the 700 ms after a block | The rest of the slot |
|---|---|---|
| The engine and the driver, in some 52 steps | 1.8 | 1.0 |
| Ed25519 | 0.45 | |
| Pairings and combining | 0.8 | 0.2 |
| Partials, and blst's samples that name no caller | 0.8 | 0.1 |
| Datagrams: sending; reading and handing over | 0.8; 0.6 | 0.5; 0.3 |
| Streams, and the courier: mostly handed blocks | 0.7 | 0.3 |
| Handshakes after the kills | | 0.3 |
| Beacon HTTP and JSON | 0.55 | 0.45 |
| The fsync | 0.4 | 0.05 |
| Go's scheduler; its monitor; growing stacks | 0.7; 0.25; 0.15 | 0.95; 0.2; 0.1 |
| Garbage | 0.3 | 0.6 |
| Upkeep: fitness, pools' logs, shares | 0.05 | 0.5 |
| The lab's delays | 0.3 | 0.15 |
| The rest | 0.45 | 0.55 |
| **Honest operators** | **9.1** | **6.3** |

The liars took 0.65 more, and the simulated chain about 0.45 in the rush. Logging and metrics do not show. Without IFMA, BLS grows from 1.6 to 2.5. An epoch's first slot cost twice as much as the others.
We did not profile the large machine, so its 22 ms are accounted for only in these proportions. An operator there has 510 peers and not 110.

## What we changed

Each is by itself, on a sixth of storm. A cell has one figure for each seed, without the change and then with it.

| Change | Stressed p50, ms | Stressed p99, ms | Work |
|---|---|---|---|
| Records synced ahead, by slot | 447, 404; 348, 319; 325, 307; 402, 365 | 931, 835; 1,093, 635; 687, 701; 885, 692 | in two profiles, the fsync's CPU in the rush fell from 0.42 to 0.09 ms |
| A wait for the last partial while frames queue, by slot | 416, 431; 352, 319; 312, 320; 387, 374 | 765, 935; 1,093, 864; 702, 671; 884, 782 | 11, 14, 12 and 20% fewer pairings |
| One fellow sends the block, by run | 419, 515; 424, 354; 337, 437 | 894, 831; 1,004, 684; 773, 664 | in two profiles, streams fell from 0.46 to 0.17 ms in the rush, and garbage from 0.33 to 0.17. A whole duty: 18.5, 19.4; 15.8, 13.0; 16.0, 16.0 ms |
| Workers are kept, a submission sets no timer, and the signer shares its hash | not measured by themselves | | about 2% of the rush, by the profile before |

Only the first gains in the median in every run. The second saves work, and no time that we can show. The third's runs are within the machine's noise.
The first two rows have 24 slots a run, seeds 9811 to 9814, four slow operators and no crashes. The third has 6 slots, and seeds 9821 to 9823. The [full-size runs](../evidence/where-the-time-goes.md#after-the-work-on-the-rush) have all four, and other people's work.

**Calm gained nothing as a whole.** With 111 operators and 6 slots of 5 s, a duty took 6.5, 6.8 and 6.7 ms, against `3fefb753`'s 6.2, 9.2 and 5.0. From slot 2 on the ratios are 0.86, 0.73 and 0.95, for a target of 0.7.
In two of the three runs our first two slots cost more, and the p99 was 265 and 296 ms against 194 and 155. [At full size](../evidence/where-the-time-goes.md#calm) the p99 is better, and the CPU 5 to 11% worse.

### A slot's records are synced ahead

The store keeps only a vote's source and target, and the epoch's plan names both. So one fsync at the slot's start writes the very bytes that each vote would, and the vote finds them durable. [`slashing/ahead.go`](../../internal/core/slashing/ahead.go) has the rule, and `model/ahead` three controls that fail.

| Option | Verdict |
|---|---|
| With the plan, for the whole epoch | A restart would take every record for a signed vote, and lose the epoch |
| At our first vote, beside the hops | It hides the disk's wait, but leaves its work in the rush. On one thread the loop also stands still until the monitor notices the system call |
| At the slot's start, with any planned source | One node's wrong source and a restart would bind the member until the chain finalises, and no vouch could end that |
| **At the slot's start, with a source that a committee has decided** | Chosen. A restart signs nothing in its start slot anyway |

So an epoch's first vote with a new source still waits for the disk, and takes the slot's other records along. Nothing goes ahead in a slot with our own proposal, whose block would wait behind it.

It costs a little. After a restart, a record that went ahead counts as a vote. If its committee never decided, and a reorg then moves that duty to a later slot, this member gives no partial there. And the source may have been decided by another of its committees.

**The disk can spoil a run.** In three of ours the first slot took some 2 s. The profile of one shows idle cores and a trickle of fsyncs, on a disk that other work was writing to.

### One fellow sends the block

We logged each errand of a late node. In storm, where no handed block can help, it was tried some 66 times in 176 slots of late nodes, and had two or three fellows send 128 KiB each: a busy fellow often answers in 60 to 130 ms, and its turn was 50.
A slow import also passed for a success whenever the handing began late enough to end near it.

Now the first fellow has 150 ms, and one that was asked in vain holds no other up. The patience falls by a 64th in each slot, and not a 16th. An operator whose own timer is late asks nobody else. Neither side parses the block, which took about 3 ms the first time.
The price: an unknown silent liar that sights first delays the help by 150 ms, once.

### A busy machine waits for the last partial

Collectors made 1.85 pairings for each duty, and 1.05 in virtual time, which has no queues. A far vote counted as slow after three hops, so on a busy machine nearly all did, and their pairings kept it busy.
Now that limit moves back by the time that the committee's frames have queued, up to a hop.

| Trial, in virtual time with 36 operators | Pairings | Stressed p50; p99, ms |
|---|---|---|
| Before | 1,319 | 177; 452 |
| A collector waits longer if one before it seems well | 1,293 | 181; 452 |
| All wait two graces longer, if every member has voted | 1,268 | 179; 511 |
| And the later collectors wait so even if one has not | 948 | 215; 504 |

The last saved a third of the pairings on real cores too, and we saw no gain in the wait there. [The patch](the-rush-collectors.patch) has all three, with the trial's prints, on `8c60a86d`. A fixed fourth hop failed a test: it makes a vote on idle machines wait for a member that gives no partial.

## Argued, not built

- **Submit unchecked, and let the node verify.** Some nodes pass an attestation on unchecked, and their peers would blame them.
- **Mark on unchecked sightings.** It saves 5%. But a liar's false one would hold the only member that has a late block, and lose the duty.
- **Make the vote from the head event,** with no request. The event does not name the target, so a member could sight a head with another branch's.
- **Hold a sighting for far peers until a near one has made it a mark.** It saves about 15% of the frames, and puts a queue on the path of a member that is alone in its region.

## Late gossip

The calculated p99 of 331 ms assumes that a late node has the block 120 ms after a fellow's. The errands' logs showed 145 to 350 ms, against gossip's 300.
An errand has five steps that each wait for a core: the question, the fellow's request to its node, the pieces, our request, and the event. So on a full machine a handed block gains little, and its bytes slow everybody. That is why the p99 stayed near 600.

With this build, a sixth of storm with late gossip has a stressed p99 of 697, 631 and 591 ms, against 831, 684 and 664 with slow imports. Its host was calmer, too. **The target of 400 is missed,** and [so it is at full size](../evidence/where-the-time-goes.md#late-gossip).

## The nine heads of `mainnet`

`mainnet` gives 19,027 right heads against `3fefb753`'s 19,036, in each run. We compared all 19,264 duties, and only those nine differ.
In each, one member's node has the block in time and a second has it at exactly 4,000 ms, as the wait ends. It is two such imports, in slots 17 and 60. `3fefb753` takes the block first, and this build the end of the wait.
So it is a tie in virtual time, within a millisecond. We did not trace which change turned it.

## What stands in the way

- **The p99 is near its floor.** That is 516 ms, for a committee with a faulty member and two late nodes. Two of the three runs are within 45 ms of it.
- **A duty's 44 frames are half of the rush,** at some 90 µs each from one engine to the next. Agreement needs three hops, and at full size no two committees share a frame. No function stands out there.
- **The cores are still 75 to 86% busy,** and an operator waits for one six to eight times as long as it runs.
- **A stressed duty needs a pairing at each collector,** since 2f + 1 partials have nothing to spare. Without IFMA that is over a millisecond.
- **At full size an operator ran as long as before,** 47 to 54 ms a slot against 46, though the profiles of a sixth show less work in the rush. Its first slot, its restarts and its 510 links are likely to hide that in a run of 8 slots. It takes a profile of the large machine to tell.
- The lab begins a frame's delay when the receiver reads it. So a wait for a core counts twice in each hop, as it would not on a real network. We left that as it is.
