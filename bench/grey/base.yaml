# What every suite starts from: Ethereum's times under Gloas, storm's three continents, builders, and a block of ours in every slot.
name: grey
ethereum_times: true
gloas_epoch: 0
own_blocks: true
orphan_old_parents: true
spare_ceremonies: true
import_spread_ms: 400
block_kb: 100
blobs: 6
build_ms: 1000
builder_share: 0.9
listed_builders: 2
bid_spread: 0.02
payload_ms: [500, 3000]
payload_spread_ms: 500
dialects: [lighthouse, prysm, teku, nimbus]
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
