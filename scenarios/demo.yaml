# What `make demo` runs: a small network with a liar, and a crash that ends with an old disk.
name: demo
validators: 128
operators: 10
slots: 32
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
events:
  - {at: 0, who: {ids: [3]}, do: lie, how: equivocate}
  - {at: 19.01, for: 2, who: {ids: [6]}, do: kill, disk: stale, stale_slots: 4}
own_blocks: true
orphan_old_parents: true
