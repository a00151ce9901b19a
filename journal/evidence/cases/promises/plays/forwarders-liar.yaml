# Real packets. Five of eight are behind NAT. One of their three forwarders raises false claims, and a guest lies too.
play:
  tricks: {3: [claims, absent], 8: [claims, fuzz, absent]}
validators: 32
operators: 8
committee_sizes: {7: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 8
ethereum_times: true
gloas_epoch: 1
block_ms: [300, 1000]
proposal_share: 0.4
block_kb: 16
network: {rtt_ms: [[4, 30], [30, 4]]}
events:
  - {at: 0, who: {ids: [4, 5, 6, 7, 8]}, do: nat}
  - {at: 0, who: {ids: [3, 8]}, do: lie, how: repeat_packets}
  - {at: 25.7, for: 0.2, who: {ids: [4]}, do: kill}
  - {at: 33.7, for: 0.2, who: {ids: [5]}, do: kill}
