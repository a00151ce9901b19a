# A member's link is slow, in turn, beside a liar that looks near to some and slow to others, and then stalls.
play:
  tricks: {7: [distances, absent]}
validators: 16
operators: 7
committee_sizes: {7: 1}
slots: 28
slot_ms: 12000
slots_per_epoch: 4
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 1
block_ms: [500, 1500]
proposal_share: 0.9
block_kb: 32
build_ms: 1000
builder_share: 0.5
network: {rtt_ms: [[6, 120], [120, 6]], jitter_ms: 10}
events:
  - {at: 0, who: {ids: [7]}, do: lie, how: repeat_packets}
  - {at: 16, for: 8, who: {ids: [7]}, do: lie, how: stall}
  - {at: 0, for: 7, who: {ids: [1]}, do: slow, delay_ms: 850}
  - {at: 8, for: 7, who: {ids: [2]}, do: slow, delay_ms: 450}
  - {at: 16, for: 9, who: {ids: [3]}, do: slow, delay_ms: 1200}
