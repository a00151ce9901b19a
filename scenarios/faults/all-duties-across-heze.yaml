# Every duty across Fulu, Gloas and Heze in short slots, on five clients' dialects, with a liar and a restart across each fork.
name: all-duties-across-heze
validators: 16
operators: 7
committee_sizes: {7: 1}
committees: 1
slots: 16
slot_ms: 3000
slots_per_epoch: 4
deadline_ms: 2000
gloas_epoch: 1
heze_epoch: 2
own_blocks: true
orphan_old_parents: true
proposal_share: 0.6
block_kb: 4
blobs: 1
dialects: [lighthouse, teku, nimbus, prysm, grandine]
aggregation: true
sync_committee: 2
preparation: true
payload_committee: 1
builder_share: 0.5
listed_builders: 1
events:
  - {at: 0, who: {ids: [7]}, do: lie, how: mixed}
  - {at: 3.7, for: 0.6, who: {ids: [1]}, do: kill, disk: power_loss} # dead while Gloas comes
  - {at: 7.7, for: 0.6, who: {ids: [2]}, do: kill} # dead while Heze comes
