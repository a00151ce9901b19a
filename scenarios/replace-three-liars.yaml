# As replace-300-seats.yaml, but three lie together. They are more than f of some committees, for which nothing is promised.
name: replace-three-liars
validators: 1800
operators: 30
committee_sizes: {4: 1, 7: 1}
slots: 80
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[10, 60], [60, 10]]
  jitter_ms: 5
events:
  - {at: 0, for: 68, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 1}
  - {at: 0, who: {ids: [2, 3, 4]}, do: lie, how: mixed}
  - {at: 0, who: {ids: [3]}, do: lie, how: stall}
  - {at: 0, who: {ids: [4]}, do: lie, how: withhold}
