# Our blocks are the chain. With two members cut off, an epoch's first slot stays empty, so that epoch's target is an older block.
name: own-blocks
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 10
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
own_blocks: true
orphan_old_parents: true
network: {rtt_ms: [[20]]}
events:
  - {at: 3.9, for: 1, who: {ids: [1, 2]}, do: isolate}
