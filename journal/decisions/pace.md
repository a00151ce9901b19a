# The pace of a resharing

**2027-01-05 · commit 4ffbca5e · holds, but the pool's log is not paced**

**Result:** A command reshares in batches that fit between the operators' duties. If handovers fail, it finishes them in smaller batches. [The runs](../evidence/rebalance.md) have the figures.

## The problem

A rebalance of 20,000 validators on one machine of 8 cores left most of its moves undone, and duties were missed to the end. We did not know why, so we ran it again and let the chain go on.

The cause was **stopped validators**. Slots 16 to 31 landed every attestation. From slot 32, the first of the next epoch, each slot lost a fifth. And 4,168 of the 20,000 validators had too few handovers.

Overload led there. All 4,290 moves went in one batch, and operators do such work only in the second half of a slot. The Handover step took longer than the pool waits.
The operators saved their signing limits all the same, and the pool had hung up. It then asked for the same batch again, and hung up again.

## Options

Only the last was built. The others are reasoned.

| Option | Against |
|---|---|
| A longer timeout | Thousands of validators still depend on one step's end before the epoch's. A dead member costs more in every step |
| A fixed small batch | A pool of four operators and 10,000 validators would need hundreds of batches |
| Size the batch by the slowest operator | One liar could keep every batch small, even those that replace it |
| **Size it by the time in which two thirds of a step's questions are answered** | Each batch has its own log entries and connections. One slow member is not spared: it times out, as before |

The first batch has 512 resharings. The number doubles if every step took at most three quarters of a slot. It halves, down to 8, if a step took over a slot.
A DKG is not paced: it stops no validator.

## What failed

We first began with 32 resharings for the busiest operator, and retried each batch's failures at once. A rebalance went well that way, but a replacement did not: the leaver is in every committee.
In `make key-faults`, an epoch lasts 8 s, and each batch waited for one or two. Each row is one run of `pool replace` for 316 validators, on a busy shared machine.

| Design | `replace-300-seats` | `replace-three-liars` |
|---|---|---|
| No pace ([earlier run](dropped-entries.md)) | | 74 s |
| 32 for each operator, retries in each batch (772c0a82) | 133 s | 161 s: **failed**, the run ended first |
| 32 for each operator, retries after all batches (982f4b2a) | 85 s | 156 s: **failed** |
| **512 in all, retries after all batches** | 37 s | 98 s: passed |

The pool's timeout already grows with an operator's questions. It is too short only where operators share processors, and there the whole batch counts.

## Leaving nobody stopped

- The pool chooses a watermark only with twice the session's time left in the epoch, up to two fifths of an epoch. Otherwise it waits for the next.
- It asks for no handover once it has lost over f former members. The others would stop, and no certificate could be made.
- After a handover it insists, at the present pace, while jobs get done or the pace still falls. It now does so for a failed Commit too.
- If it loses an operator during a batch, it insists before it begins the next.
- A later command finishes such handovers at the same pace. Our first version paced only the dealing, so `pool resume` would have sent the batch that had failed.

A pool that dies after the handovers still leaves that batch stopped until a command finishes it. So do over f members that stay away.

## What is left

Operators take in log entries at any time in a slot, and make new links then too. With 39 operators on each core, a run still lost 3% of its duties, and we suspect that work.
