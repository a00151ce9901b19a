# Large blocks: one member at a time dies or freezes while a block is on its way, and then one lies.
name: large-blocks-small
seed: 960003
validators: 16
operators: 7
committee_sizes: {4: 1, 7: 1}
slots: 40
slots_per_epoch: 8
slot_ms: 5000
block_kb: 200
blobs: 6
build_ms: 300
spare_ceremonies: true
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
events:
  - {at: 1.13, for: 0.6, every: 4, who: {ids: [3]}, do: kill}
  - {at: 3.15, for: 0.8, every: 4, who: {ids: [3]}, do: pause}
  - {at: 20, who: {ids: [3]}, do: lie, how: mixed}
