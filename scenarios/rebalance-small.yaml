# rebalance.yaml, for two cores. See docs/testing.md.
name: rebalance-small
validators: 60
operators: 15
joiners: 3
committee_sizes: {4: 5, 7: 1}
slots: 80
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[2, 20, 40], [20, 2, 30], [40, 30, 2]]
