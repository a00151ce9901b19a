# The damping after a stall. Forty operators stand still together in every other slot, so that the questions about their starts are paced.
# Two liars tell false clocks and views. Each epoch's plans must still be written, and old disks must still wait for theirs.
play:
  tricks: {39: [clocks, views, absent], 40: [clocks, views, absent]}
validators: 160
operators: 40
committee_sizes: {7: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 8
ethereum_times: true
gloas_epoch: 1
block_ms: [300, 1000]
proposal_share: 0.3
block_kb: 8
events:
  - {at: 0, who: {ids: [39, 40]}, do: lie, how: repeat_packets}
  - {at: [1.4, 1.5], for: 0.3, every: 8, who: all, do: pause}
  - {at: [3.4, 3.5], for: 0.3, every: 8, who: all, do: pause}
  - {at: [5.4, 5.5], for: 0.3, every: 8, who: all, do: pause}
  - {at: [17, 22], for: 0.2, who: {count: 3}, do: kill, disk: stale, stale_slots: 8}
  - {at: 24, for: 3, who: all, do: bait, with: surround}
