# A pool's whole way to Izar, by its own commands: ceremonies, registration, consolidation to 8,192 ETH, and the fork.
# Each committee has a liar. Members are killed before, across and after the fork, and come back with old and empty disks.
name: izar
validators: 2048
operators: 4
committee_sizes: {4: 1}
slots: 200
slot_ms: 4000
slots_per_epoch: 4
deadline_ms: 3000
gloas_epoch: 0
heze_epoch: 0
izar_epoch: 14
izar_cap_eth: 8192
own_blocks: true
proposal_share: 0.5
builder_share: 0.5
listed_builders: 1
block_kb: 16
spare_ceremonies: true
network:
  rtt_ms: [[10, 35], [35, 10]]
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: mixed}
  - {at: 1.5, for: 0.5, who: {ids: [2]}, do: kill, disk: power_loss} # within the ceremonies
  - {at: 55.5, for: 1, who: {ids: [1]}, do: kill} # dead while Izar comes
  - {at: 110.02, for: 0.5, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 60} # back with a disk from Heze
  - {at: 121.02, for: 0.5, who: {ids: [3]}, do: kill, disk: stale, stale_slots: 5}
  - {at: 181.02, for: 0.5, who: {ids: [1]}, do: kill, disk: empty}
