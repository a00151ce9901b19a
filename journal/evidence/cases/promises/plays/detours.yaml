# Real packets. Routes break and flap, which raises false alarms, while one carrier says that it finds every peer and spoils what it carries.
play:
  tricks: {8: [carrier, absent]}
  bears: {attestation: [cut, flap], proposal: [cut, flap]}
validators: 48
operators: 8
committee_sizes: {4: 3, 7: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 6
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 1
block_ms: [300, 1000]
proposal_share: 0.5
block_kb: 16
build_ms: 200
network: {rtt_ms: [[4, 30], [30, 4]], loss_percent: 0.5}
events:
  - {at: 0, who: {ids: [8]}, do: lie, how: repeat_packets}
  - {at: 2.7, for: 8, who: {ids: [1]}, do: cut, peers: {ids: [2, 3]}}
  - {at: 12, for: 10, who: {ids: [4]}, do: flap, peers: {ids: [5, 6]}, down_ms: 600, up_ms: 900}
  - {at: 22.7, for: 8, who: {ids: [4]}, do: cut, peers: {ids: [5, 6]}, direction: out}
  - {at: 32.7, for: 8, who: {ids: [2]}, do: cut, peers: {ids: [6, 7]}}
  - {at: 37.7, for: 0.2, who: {ids: [2]}, do: kill}
