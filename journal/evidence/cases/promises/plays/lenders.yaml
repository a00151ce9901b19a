# Members whose nodes are silent lend their shares, beside a liar that guarantees any slot and lists false proposals.
play:
  tricks: {4: [guarantees, lists, questions, fuzz, absent]}
  bears: {proposal: [frozen_node, beacon_down]}
  shows: [lent partials]
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 28
slot_ms: 12000
slots_per_epoch: 4
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 1
block_ms: [500, 1500]
proposal_share: 0.8
block_kb: 64
blobs: 3
build_ms: 500
builder_share: 0.4
network: {rtt_ms: [[6, 60], [60, 6]], jitter_ms: 5}
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}
  - {at: 2, for: 5, who: {ids: [1]}, do: frozen_node, freeze_ms: 3500}
  - {at: 8.8, for: 11, who: {ids: [2]}, do: beacon_down}
  - {at: 13, for: 3, who: {ids: [1, 3]}, do: bait, with: proposal}
  - {at: [17.02, 17.2], for: 0.05, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 4}
