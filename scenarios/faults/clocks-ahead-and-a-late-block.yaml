# The block comes just within the wait. Healthy members whose clocks are a little ahead must not give up on it early.
name: clocks-ahead-and-a-late-block
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 6
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_ms: [600, 700]
block_kb: 16
events:
  - {at: 0, who: {ids: [1, 2, 3]}, do: clock, offset_ms: 240}
