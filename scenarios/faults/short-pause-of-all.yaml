# Every operator is paused for 1.3 s early in an epoch. The rest of that epoch must land.
name: short-pause-of-all
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 8
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
events:
  - {at: 2.1, for: 0.65, who: all, do: pause}
