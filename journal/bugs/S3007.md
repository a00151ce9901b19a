# S3007: a snapshot whose clocks stood still signs again in the slot in which it was saved

**Status.** Open. The last moment before a signature is [S1344](S1344.md), which no rule can close.

**Found by** a reader of the rules for lending (a model). It has not been shown on real processes.

**How it shows.** A machine is saved once its node has confirmed a slot, or once a lender's question has left. It runs on and signs. The snapshot is resumed seconds later with both clocks standing, and nothing asks the time again before the next slot.

**Fix to try.** Ask the time once more between the decision and a block's signature: the node, or for a lender its guarantors. That shrinks the gap from seconds to milliseconds. It was not built or measured. It puts a round trip on each block, and makes a block wait for a node that freezes in mid-slot, which today costs nothing. A lender's second question needs a new rule in `model/lending.pml`, since guarantors answer only in a slot's first second.

**Test.** Expected to fail: `TestASnapshotOfThreeSecondsSignsNoBlockInItsOwnSlot`.
