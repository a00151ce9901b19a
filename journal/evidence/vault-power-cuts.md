# Real power cuts during resharings

**The question.** The vault now appends each change. Does a real cut of power, which drops what the kernel has not written, lose a share that a member has confirmed?
One machine cannot answer that: a killed process leaves its page cache behind, and the simulated disk is our own idea of a disk.

**The smallest cluster.** A hub with the chain and the pool, and four hosts of two operators each, so that a cut takes at most two members.

## The first run

`bench/refresh-under-cuts.sh` at 7a4912b7: 600 validators, slots of 2 s, and 16 cuts in 160 s, each for 2 s. Each host had one core, and a disk capped at 100 operations a second, so that cuts fall into saves.

| | |
|---|---|
| Shares lost, in 40 starts | none; 4 starts found a save that was cut |
| The refresh after the cuts | all 600 |
| Slashable, of what reached the chain | none |
| Eligible duties | 44,451 of 45,208 (98.32%): **the liveness promise broke** |

Committees with no cut member missed duties too. The logs were lost with the machines, so the cause is not traced.

**The second question.** Did the capped disks cost those duties, or the cuts? A run with the same cuts and no cap tells.

## The second run

The same build and cuts, with no cap. No share was lost in 40 starts, but none found a save that was cut. The promises held: 45,434 of 45,513 eligible duties landed, and all 9,684 stressed ones.
So the cap probably cost most of the first run's duties.

The 79 misses had no faulty member. Those that were looked at fell at the edges of epochs in the last refresh. Members had promised a limit late in an epoch of 4 s, and the certificates came after the next had begun.
[The trace and the fix](large-pools-attack.md#misses-at-mass-handovers) came later.
