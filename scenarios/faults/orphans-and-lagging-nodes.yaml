# Each epoch's first block is orphaned, while one node after another lags, syncs or follows a fork.
# Some blocks are ours, the chain stops finalising, and a member comes back with an old disk.
name: orphans-and-lagging-nodes
validators: 24
operators: 4
committee_sizes: {4: 1}
slots: 16
slot_ms: 3000
slots_per_epoch: 4
ethereum_times: true
block_ms: [200, 700]
first_block_ms: [1100, 1400]
import_spread_ms: 150
own_blocks: true
orphan_old_parents: true
proposal_share: 0.15
block_kb: 16
dialects: [caching]
events:
  - {at: 3, for: 2, who: {ids: [1]}, do: late_block, lag_ms: 7000}
  - {at: 4, for: 1.2, who: {ids: [2]}, do: late_block, lag_ms: 2400}
  - {at: 7.5, for: 2, who: {ids: [3]}, do: syncing}
  - {at: 7, for: 8, do: no_finality}
  - {at: 11.8, for: 0.5, who: {ids: [4]}, do: kill, disk: stale, stale_slots: 6, graceful: true}
  - {at: 14.5, who: {ids: [2]}, do: fork}
