# One member's beacon node comes back with an old source as an epoch begins, and is right again when another member dies.
# From slot 10 on only one member is faulty and none is recovering, so the rest of that epoch must land.
name: wrong-plan-then-one-dead
validators: 64
operators: 4
committee_sizes: {4: 1}
slots: 16
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
events:
  - {at: 0, for: 8.1, who: {ids: [1]}, do: beacon_down}
  - {at: 8.05, for: 0.85, who: {ids: [1]}, do: bait, with: surround}
  - {at: 8.9, who: {ids: [2]}, do: kill}
