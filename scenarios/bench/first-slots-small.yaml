# An epoch's first slot in every four, with late blocks, lagging nodes, a liar and no finality for a while.
name: first-slots-small
seed: 960004
validators: 96
operators: 8
slots: 48
slots_per_epoch: 4
slot_ms: 4000
ethereum_times: true
block_ms: [300, 1200]
first_block_ms: [900, 1700]
import_spread_ms: 400
empty_share: 0.1
proposal_share: 0.2
block_kb: 16
dialects: [distance, zero, caching]
spare_ceremonies: true
network:
  rtt_ms: [[10, 45], [45, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {ids: [8]}, do: lie, how: mixed}
  - {at: 3, for: 2, every: 8, who: {count: 2}, do: late_block, lag_ms: 1500}
  - {at: 22, for: 16, do: no_finality}
  - {at: 25.7, for: 0.1, who: {ids: [1, 2, 3]}, do: kill}
  - {at: 31.5, for: 1, who: {ids: [4]}, do: kill, disk: stale, stale_slots: 8}
  - {at: 33.6, for: 0.1, who: {ids: [4]}, do: kill}
