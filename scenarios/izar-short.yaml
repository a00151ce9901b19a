# The short form of izar.yaml: four keys of 192 ETH, and seven epochs under Izar.
name: izar-short
validators: 24
operators: 4
committee_sizes: {4: 1}
slots: 68
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1900
gloas_epoch: 0
heze_epoch: 0
izar_epoch: 10
izar_cap_eth: 192
own_blocks: true
orphan_old_parents: true
proposal_share: 0.25
builder_share: 0.5
listed_builders: 1
block_kb: 4
spare_ceremonies: true
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: mixed}
  - {at: 29.02, for: 0.3, who: {ids: [1]}, do: kill, disk: empty}
  - {at: 54.02, for: 0.3, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 25} # back with a disk from Heze
