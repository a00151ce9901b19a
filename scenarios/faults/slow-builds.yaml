# Beacon nodes take 700 ms to build a block, and one member is dead.
name: slow-builds
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 8
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 2000
block_kb: 16
build_ms: 700
events:
  - {at: 0, who: {ids: [1]}, do: kill}
