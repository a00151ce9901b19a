# For mixed-releases.py on v0.3.0. Half of the members upgrade, one is dead, links are far, and heads differ.
validators: 96
operators: 8
committee_sizes: {4: 1, 7: 1}
slots: 24
slots_per_epoch: 4
block_kb: 4
block_ms: [500, 1500]
network:
  rtt_ms: [[10, 200], [200, 10]]
events:
  - {at: 2.1, for: 0.2, who: {ids: [1, 2, 3, 4]}, do: kill, graceful: true}
  - {at: 6, who: {ids: [8]}, do: kill}
  - {at: 5, who: {ids: [1, 5]}, do: late_block, lag_ms: 5000}
  - {at: 5, who: {ids: [2]}, do: late_block, lag_ms: 15000}
  - {at: 0, who: {ids: [3, 6]}, do: clock, offset_ms: -200}
