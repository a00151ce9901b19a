# Every duty across Izar with a dealer's keys, a liar, a bait, and members that come back with old and empty disks.
# Half of the blocks are others'.
name: all-duties-across-izar
validators: 24
operators: 4
committee_sizes: {4: 1}
slots: 22
slot_ms: 2000
slots_per_epoch: 2
deadline_ms: 1600
gloas_epoch: 0
heze_epoch: 0
izar_epoch: 1
own_blocks: true
orphan_old_parents: true
proposal_share: 0.5
block_kb: 4
blobs: 1
builder_share: 0.5
spare_ceremonies: true
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: mixed}
  - {at: 6.4, for: 0.2, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 5}
  - {at: 12.4, for: 0.2, who: {ids: [1, 2]}, do: kill, disk: empty}
  - {at: 12.6, for: 1.4, who: {ids: [1, 2, 4]}, do: bait, with: double}
