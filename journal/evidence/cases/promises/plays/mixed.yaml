# Three members of v0.3.1 among nine, with every duty, across the fork. One liar plays every trick, and the others fail in turn.
play:
  old: [1, 4, 7]
  tricks: {9: [votes, partials, fuzz, clocks, views, questions, no_fork, echoes]}
validators: 96
operators: 9
committee_sizes: {4: 1, 7: 2}
slots: 48
slot_ms: 6000
slots_per_epoch: 6
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 2
block_ms: [300, 1400]
import_spread_ms: 200
empty_share: 0.3
proposal_share: 0.6
block_kb: 64
blobs: 3
build_ms: 200
dialects: [lighthouse, teku, nimbus, prysm, grandine]
aggregation: true
sync_committee: 8
payload_committee: 4
builder_share: 0.5
network: {rtt_ms: [[6, 60], [60, 6]], jitter_ms: 5}
events:
  - {at: 0, who: {ids: [9]}, do: lie, how: repeat_packets}
  - {at: 2.2, for: 0.4, every: 12, who: {count: 1}, do: kill, disk: power_loss}
  - {at: 7.3, for: 0.4, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 6}
  - {at: 11.4, for: 1, who: {ids: [3]}, do: pause}
  - {at: 19.3, for: 0.4, who: {ids: [4]}, do: kill, disk: empty}
  - {at: 24, for: 2, who: {ids: [5]}, do: isolate}
  - {at: 28, for: 3, who: {ids: [6]}, do: slow, delay_ms: 600}
  - {at: 32.3, for: 0.4, who: {ids: [8]}, do: kill, disk: empty}
  - {at: 34, for: 3, who: {ids: [9]}, do: lie, how: mixed}
  - {at: 33, for: 3, who: {ids: [1, 8]}, do: bait, with: double}
