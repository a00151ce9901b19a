# Every duty across Fulu, Gloas and Heze in successive epochs, on all five clients' dialects, with a liar,
# and with restarts across each fork. `make test` runs it in virtual time.
name: heze
validators: 16
operators: 7
committee_sizes: {7: 1}
committees: 1
slots: 32
slots_per_epoch: 8
ethereum_times: true
gloas_epoch: 1
heze_epoch: 2
block_ms: [1000, 3500]
import_spread_ms: 300
empty_share: 0.2
own_blocks: true
orphan_old_parents: true
proposal_share: 0.6
block_kb: 4
blobs: 1
build_ms: 300
dialects: [lighthouse, teku, nimbus, prysm, grandine]
aggregation: true
sync_committee: 2
preparation: true
payload_committee: 1
payload_ms: [500, 4500]
payload_spread_ms: 1000
withheld_share: 0.2
builder_share: 0.5
listed_builders: 1
bid_spread: 0.02
bid_rise: 0.02
spare_ceremonies: true
network:
  rtt_ms: [[10, 90], [90, 10]]
  jitter_ms: 10
events:
  - {at: 0, who: {ids: [7]}, do: lie, how: mixed}
  - {at: 7.3, for: 1, who: {ids: [1]}, do: kill, disk: power_loss} # dead while Gloas comes
  - {at: 15.3, for: 1, who: {ids: [2]}, do: kill} # dead while Heze comes
  - {at: 25.4, for: 1, who: {ids: [3]}, do: kill, disk: stale, stale_slots: 20} # back under Heze with a disk from Fulu
