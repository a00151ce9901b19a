# Blocks are handed to nodes whose gossip is late. The liar has every block first, and hands on false ones.
play:
  tricks: {7: [false_blocks, fuzz, votes, partials]}
  shows: [handed blocks]
validators: 64
operators: 7
committee_sizes: {4: 1, 7: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 6
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 1
block_ms: [200, 700]
import_spread_ms: 30
proposal_share: 0.1
block_kb: 64
events:
  - {at: 0, who: {ids: [7]}, do: lie, how: repeat_packets}
  - {at: 0, who: {ids: [1, 2, 3, 4]}, do: late_gossip, lag_ms: 1200}
  - {at: 0, who: {ids: [5, 6]}, do: late_block, lag_ms: 100}
  - {at: 8.7, for: 0.1, every: 6, who: {ids: [1]}, do: kill}
