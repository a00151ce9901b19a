# Every duty from Fulu into Gloas, beside a member that takes the fees, and then restarts and nodes that fail.
name: gloas-small
seed: 960002
validators: 32
operators: 8
committee_sizes: {4: 1, 7: 2}
slots: 40
slots_per_epoch: 8
slot_ms: 6000
ethereum_times: true
gloas_epoch: 1
block_ms: [400, 1500]
import_spread_ms: 200
own_blocks: true
orphan_old_parents: true
proposal_share: 0.7
block_kb: 16
blobs: 1
build_ms: 150
dialects: [distance, zero, caching]
aggregation: true
sync_committee: 2
preparation: true
payload_committee: 1
payload_ms: [300, 2000]
builder_share: 0.6
bid_spread: 0.02
spare_ceremonies: true
network:
  rtt_ms: [[10, 45], [45, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {ids: [8]}, do: lie, how: take_fees}
  - {at: 6.6, for: 2, who: {ids: [1]}, do: kill, disk: power_loss}
  - {at: 12, for: 4, who: {ids: [4]}, do: syncing}
  - {at: 19.04, for: 0.3, every: 7, who: {count: 1}, do: kill, disk: stale, stale_slots: 12}
  - {at: 28, for: 4, who: {ids: [5]}, do: optimistic}
