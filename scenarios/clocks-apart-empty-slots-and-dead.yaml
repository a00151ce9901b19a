# Healthy clocks on both sides, a slow builder and a dead member. Those whose clocks are behind must not wait for the block until the others' deadline.
name: clocks-apart-empty-slots-and-dead
validators: 640
operators: 10
slots: 24
slot_ms: 3000
slots_per_epoch: 8
deadline_ms: 2000
block_kb: 32
own_blocks: true
orphan_old_parents: true
build_ms: 800
dialects: [distance, zero]
network: {rtt_ms: [[10, 45, 100], [45, 10, 80], [100, 80, 10]], jitter_ms: 5}
events:
  - {at: 0, who: {ids: [1, 2, 3]}, do: clock, offset_ms: 300}
  - {at: 0, who: {ids: [4, 5, 6]}, do: clock, offset_ms: -300}
  - {at: 0, who: {ids: [10]}, do: kill}
