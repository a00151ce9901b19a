# The pace of a resharing

**2027-01-05 · commit fdc3236b · holds**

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
| A fixed small batch | A pool of four operators and 10,000 validators would need over 300 batches |
| Size the batch by the slowest operator | One liar could keep every batch small, even those that replace it |
| **Size it by the time in which two thirds of a step's questions are answered** | Each batch has its own log entries and connections. One slow member is not spared: it times out, as before |

The first batch has 32 resharings for the busiest operator. The number doubles if every step took at most three quarters of a slot. It halves, down to 8, if a step took over a slot.
The makings of new keys are not paced: they stop no validator.

## Leaving nobody stopped

- The pool chooses a watermark only with twice the session's time left in the epoch, up to two fifths of an epoch. Otherwise it waits for the next.
- It asks for no handover once it has lost over f former members. The others would stop, and no certificate could be made.
- After a handover it insists, at the present pace, while jobs get done or the pace still falls. It now does so for a failed Commit too, and once more after the last batch.
- A later command finishes such handovers at the same pace. Our first version paced only the dealing, so `pool resume` would have sent the batch that had failed.

A pool that dies after the handovers still leaves that batch stopped until a command finishes it. So do over f members that stay away.
