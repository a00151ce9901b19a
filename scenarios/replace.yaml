# For a pool to replace operator 1 in, which is dead and comes back with an old disk. Operator 2 lies. See docs/testing.md.
name: replace
validators: 40
operators: 10
committee_sizes: {4: 1, 7: 1}
slots: 40
slot_ms: 2000
slots_per_epoch: 2
deadline_ms: 1500
block_kb: 16
events:
  - {at: 0, for: 23, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 1}
  - {at: 0, who: {ids: [2]}, do: lie, how: mixed}
