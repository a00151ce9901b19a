# For pool commands from outside: one member lies in duties and ceremonies, and one other at a time fails.
name: liars-and-commands
seed: 960005
validators: 32
operators: 10
committee_sizes: {4: 1, 7: 1}
slots: 112
slots_per_epoch: 4
slot_ms: 2000
deadline_ms: 1500
block_kb: 16
proposal_share: 0.5
events:
  - {at: 0, who: {ids: [2]}, do: lie, how: mixed}
  - {at: 13.3, for: 0.6, every: 19, who: {count: 1}, do: kill, disk: stale, stale_slots: 8}
  - {at: 14, for: 2, every: 38, who: all, do: bait, with: double}
  - {at: 22.1, for: 1.5, every: 19, who: {count: 1}, do: pause}
