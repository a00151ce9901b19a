# Every operator restarts early in an epoch. The rest of that epoch must land.
name: short-restart-of-all
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 8
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
events:
  - {at: 2.1, for: 0.3, who: all, do: kill}
