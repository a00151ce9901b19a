# A rolling restart, and 2,048 slots

**2027-01-04 · commit bc7a87d · holds**

**Result:** A rolling restart of 20 operators lost none of 5,396 attestations and blocks. In 2,048 slots of faults, memory, goroutines, open files and the slashing store did not grow.

`make endurance` runs both, with real processes and keys from a DKG. The machine's 32 cores were shared with other work.

## Restarting everyone

20 operators with about 300 seats each do every kind of duty, with slots of 2 s. Each in turn is killed 40 ms into a slot, and started again 0.6 s later; the next follows three slots on.

| Landed | Attestations and blocks | Sync messages | Aggregates | Contributions |
|---|---|---|---|---|
| a first run | 5,396 of 5,396 | 256 of 256 | 177 of 177 | 31 of 31 |
| at 98b88c3 | 5,396 of 5,396 | 256 of 256 | 152 of 152 | 34 of 34 |

## Does anything grow?

12 operators do every duty for 120 validators, for 2,048 slots of 0.8 s. One operator is Byzantine throughout. There are 96 kills onto bad disks, 32 each of nine other faults, 41 reshuffles,
and ten spells without finality. A restart would hide a leak, so six operators are never killed, and their `/metrics` are read in every slot.

A figure is flat if the run's last quarter is no higher than its second, give or take some slack. To see that this can fail, we planted leaks in a copy: 4 KiB a slot, a goroutine and a file
every 100 slots, and a store that is rewritten only after a failure.

| Mean of the six, second quarter → last | Slack | Run 1 | Run 2, at 98b88c3 | With planted leaks |
|---|---|---|---|---|
| resident memory, median | 2 MiB | 38.7 → 39.1 MiB | 39.0 → 39.1 MiB | 45.8 → 54.5 MiB |
| heap, 5th percentile | 0.5 MiB | 2.35 → 2.36 MiB | 2.32 → 2.36 MiB | 5.6 → 9.9 MiB |
| goroutines, median | 3 | 41 → 41 | 41 → 41 | 49 → 59 |
| open files, median | 3 | 32 → 32 | 32 → 32 | 40 → 50 |
| the largest store, at any time | under 347 KiB | 337 KiB | 337 KiB | 951 KiB |
| eligible attestations and blocks landed | | 29,671 of 29,671 | 29,671 of 29,671 | 29,671 of 29,671 |

We found no leak, and the machine did not stall in any run. Of all duties 93% landed: the faults often leave a committee with more than f faulty members, and a reshuffle asks some validators twice.
A leak of under 0.5 KiB a slot would pass, which is 3.5 MiB a day on Ethereum. The run has no DKG after its start.

**A wrong test.** Run 1 failed. We had compared the store's peaks in two quarters, and two operators' rose, from 217 to 342 kB and from 197 to 292 kB. But the store is a sawtooth: it
fills for 570 to 860 slots, and is then rewritten to 4 kB, so a quarter need not hold a peak. The test now wants every sample under the size at which a rewrite is due, and a rewrite in the second half. Run 2 passed that.
With the planted leak, the store exceeds that bound on five of the six operators, the same five that the old test caught. The sixth operator's store was rewritten after each fault that filled its disk.

**A trial that broke promise 3.** The scenario's first 256 slots, run while the machine's load was 90 to 190, lost 3 of 99 eligible contributions and 3 of 558 aggregates. Those duties have 300 ms for a selection and
an agreement. Four of the six misses were in one slot, and in the next slot the attestations took four times as long as usual. We put it down to the load, and changed nothing: the full runs lost none.
Runs 1 and 2 had priority over the machine's other work, but the one with planted leaks did not, and at a load of about 50 that run lost none of 5,528.
