# Seven members on five continents with blocks of 21 blobs. Two liars lead one after the other, and withhold.
name: far-large-blocks
validators: 8
operators: 7
committee_sizes: {7: 1}
slots: 28
slot_ms: 6000
block_kb: 200
blobs: 21
build_ms: 1100
own_blocks: true
orphan_old_parents: true
spare_ceremonies: true
network:
  rtt_ms: [[10, 100, 200, 270, 140], [100, 10, 160, 220, 200], [200, 160, 10, 280, 280], [270, 220, 280, 10, 280], [140, 200, 280, 280, 10]]
  jitter_ms: 10
events:
  - {at: 0, who: {ids: [1, 2]}, do: lie, how: withhold}
