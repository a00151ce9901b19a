# Most are behind NAT. One of those lies, and one has a twin, while packets are lost and a relay moves.
name: nat-and-liars
validators: 96
operators: 10
committee_sizes: {7: 1}
slots: 12
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[4, 40], [40, 4]]
  loss_percent: 1
events:
  - {at: 0, who: {ids: [1, 2, 3, 4, 5, 6, 7]}, do: nat}
  - {at: 0, who: {ids: [1]}, do: lie, how: mixed}
  - {at: 2.005, for: 3, who: {ids: [2]}, do: twin}
  - {at: 9.005, for: 0.4, who: {ids: [8]}, do: kill, move: true}
