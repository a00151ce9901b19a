# Records that are synced ahead, under Fulu and then Gloas. Members lose power between that fsync and the vote, or after the vote,
# and return with every kind of disk. Finality stops, one member lies, and every node offers slashable duties.
validators: 96
operators: 4
committee_sizes: {4: 1}
slots: 96
slot_ms: 3000
slots_per_epoch: 6
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 6
block_ms: [200, 700]
proposal_share: 0.3
block_kb: 8
events:
  - {at: [2.01, 2.1], for: 0.2, every: 7, who: {ids: [1]}, do: kill, disk: power_loss}
  - {at: [3.1, 3.6], for: 0.2, every: 11, who: {ids: [2]}, do: kill, disk: power_loss}
  - {at: [13, 13.9], for: 0.2, every: 25, who: {ids: [3]}, do: kill, disk: stale, stale_slots: 7}
  - {at: [19, 22], for: 0.2, every: 29, who: {ids: [1]}, do: kill, disk: empty}
  - {at: [27, 29], for: 0.2, every: 37, who: {ids: [2]}, do: kill, disk: corrupt}
  - {at: 7.1, for: 2, every: 38, who: {ids: [3]}, do: full_disk}
  - {at: 31, for: 3, every: 41, who: {ids: [3]}, do: slow_disk, delay_ms: 800}
  - {at: 12, for: 12, who: {ids: [4]}, do: lie, how: false_history}
  - {at: 48, for: 24, who: {ids: [4]}, do: lie, how: equivocate}
  - {at: 14, for: 3, every: 49, who: all, do: bait, with: double}
  - {at: 18, for: 6, every: 48, who: all, do: bait, with: surround}
  - {at: 54, for: 6, who: all, do: bait, with: proposal}
  - {at: 42, for: 12, do: no_finality}
