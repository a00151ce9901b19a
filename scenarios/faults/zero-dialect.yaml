# Every beacon node gives a sync_distance of 0, so none shows its clock. For three slots the blocks come after the deadline.
name: zero-dialect
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 8
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
block_ms: [200, 400]
dialects: [zero]
events:
  - {at: 3, for: 3, who: all, do: late_block, lag_ms: 1500}
