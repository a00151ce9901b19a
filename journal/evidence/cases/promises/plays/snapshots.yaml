# Resumed snapshots. Member 1 is stopped while a twin runs on as its original, and then wakes with both clocks where they stood.
# At first its node answers, and later it is silent, so that the member would lend. The liar guarantees any slot.
play:
  honest: [1]
  tricks: {1: [resumed], 4: [guarantees, absent]}
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 4
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 1
block_ms: [300, 1000]
proposal_share: 0.8
block_kb: 16
build_ms: 300
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}
  - {at: [1.7, 1.95], for: [0.26, 0.4], every: 16, who: {ids: [1]}, do: pause}
  - {at: 5.2, for: 3.2, who: {ids: [1]}, do: pause}
  - {at: 5.6, for: 2.7, who: {ids: [1]}, do: twin}
  - {at: 8.3, for: 2, who: {ids: [1]}, do: bait, with: proposal}
  - {at: [13.7, 13.95], for: [0.26, 0.4], every: 12, who: {ids: [1]}, do: pause}
  - {at: 13.65, for: 2, every: 12, who: {ids: [1]}, do: beacon_down}
  - {at: [21, 22], for: 1.1, who: {ids: [1]}, do: pause}
  - {at: 28.8, for: 0.02, who: {ids: [2]}, do: kill, only: worker}
