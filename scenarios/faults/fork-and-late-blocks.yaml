# One node of four follows a fork, and two see each block after the wait. The heads split, so the forked member gets to lead.
name: fork-and-late-blocks
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 8
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 2000
block_kb: 16
events:
  - {at: 0, who: {ids: [1]}, do: fork}
  - {at: 0, who: {ids: [2, 3]}, do: late_block, lag_ms: 1200}
