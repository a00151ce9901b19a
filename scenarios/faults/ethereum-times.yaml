# Ethereum's own times, with one member dead. Each epoch's first block comes after the wait, and some never come.
# Nodes import blocks apart, and half of them keep their first answer.
name: ethereum-times
validators: 24
operators: 5
committee_sizes: {4: 1}
slots: 12
slot_ms: 3000
slots_per_epoch: 4
ethereum_times: true
block_ms: [200, 700]
first_block_ms: [1000, 1200]
import_spread_ms: 150
empty_share: 0.1
block_kb: 16
dialects: [caching, zero]
network: {rtt_ms: [[20]]}
events:
  - {at: 6, who: {ids: [5]}, do: kill}
