# Faults of every kind, drawn by the seed and often more than f at once, at uneven operators across the fork. Five run v0.3.1.
play:
  old: [3, 6, 9, 12, 15]
  tricks: {2: [votes, partials, clocks, views, fuzz, echoes, questions, absent]}
validators: 480
operators: 20
operator_skew: 0.7
committee_sizes: {4: 2, 7: 1}
slots: 80
slot_ms: 4000
slots_per_epoch: 8
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 3
block_ms: [200, 900]
import_spread_ms: 150
empty_share: 0.15
proposal_share: 0.5
block_kb: 32
builder_share: 0.3
network: {rtt_ms: [[4, 40], [40, 4]], jitter_ms: 4}
events:
  - {at: 0, who: {ids: [2]}, do: lie, how: repeat_packets}
  - {at: [4, 12], for: 4, every: 12, who: {ids: [2]}, do: lie, how: false_history}
  - {at: [10, 16], for: 4, every: 24, who: {ids: [2]}, do: lie, how: equivocate}
  - {at: [1, 4], for: 0.3, every: 5.13, who: {count: 2}, do: kill, disk: power_loss}
  - {at: [8, 12], for: 0.3, every: 9.29, who: {count: 2}, do: kill, disk: stale, stale_slots: 8}
  - {at: [4, 12], for: 0.3, every: 13.37, who: {count: 2}, do: kill, disk: empty}
  - {at: [2, 8], for: [0.3, 2], every: 7.41, who: {count: 1}, do: pause}
  - {at: [2, 8], for: 2, every: 11.23, who: {count: 1}, do: isolate}
  - {at: [2, 8], for: 3, every: 15.1, who: {count: 1}, do: slow, delay_ms: 400}
  - {at: [2, 12], for: 3, every: 17.3, who: {count: 1}, do: beacon_down}
  - {at: [12, 20], for: 2, every: 25, who: all, do: bait, with: double}
  - {at: 32, for: 6, who: all, do: bait, with: surround}
  - {at: [48, 52], for: 4, who: all, do: bait, with: proposal}
  - {at: 40, for: 12, do: no_finality}
