# Members stall again and again, and start with clocks that are behind. The liar tells false clocks and views, and says that its nodes lack the fork.
play:
  tricks: {4: [clocks, views, no_fork, fuzz, absent]}
validators: 48
operators: 4
committee_sizes: {4: 1}
slots: 96
slot_ms: 3000
slots_per_epoch: 8
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 3
block_ms: [200, 600]
empty_share: 0.3
proposal_share: 0.3
block_kb: 8
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}
  - {at: [2, 2.5], for: 0.45, every: 8, who: {ids: [1]}, do: pause}
  - {at: [3, 3.5], for: 0.45, every: 16, who: {ids: [1, 2, 3]}, do: pause}
  - {at: 28.2, for: 0.2, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 6}
  - {at: 28.1, for: 3, who: {ids: [2]}, do: clock, offset_ms: -18000}
  - {at: 28, for: 4, who: all, do: bait, with: double}
  - {at: 44, for: 2, who: {ids: [3]}, do: clock, offset_ms: 9000}
  - {at: 60.2, for: 0.2, who: {ids: [3]}, do: kill, disk: empty}
  - {at: 60.1, for: 2, who: {ids: [3]}, do: clock, offset_ms: -1800}
  - {at: 60, for: 4, who: all, do: bait, with: proposal}
  - {at: [73, 73.9], for: 2.5, who: {ids: [1, 2]}, do: kill}
