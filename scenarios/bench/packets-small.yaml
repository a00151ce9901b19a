# Real packets: half are behind NAT, one relay lies, and the others fail in turn.
name: packets-small
seed: 960001
validators: 96
operators: 10
slots: 40
slots_per_epoch: 8
slot_ms: 4000
deadline_ms: 3000
block_ms: [100, 800]
block_kb: 64
proposal_share: 0.5
network:
  rtt_ms: [[10, 60], [60, 10]]
  jitter_ms: 5
  loss_percent: 1
  uplink_mbit: 50
events:
  - {at: 0, who: {ids: [1, 2, 3, 4, 5]}, do: nat}
  - {at: 4, for: 10, who: {ids: [6]}, do: lie, how: repeat_packets}
  - {at: 10.02, for: 2, who: {ids: [7]}, do: kill, move: true}
  - {at: 17.02, for: 2, who: {ids: [8]}, do: pause}
  - {at: 22.02, for: 3, who: {ids: [7, 8]}, do: partition}
  - {at: 29.3, for: 0.5, who: {ids: [1]}, do: kill, disk: empty}
  - {at: 34.3, for: 0.5, who: {ids: [2, 3]}, do: kill, disk: power_loss}
