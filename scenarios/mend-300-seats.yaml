# For e2e/mend_test.go. Operator 1 dies with over 300 seats, and is back for the end. Operators 2 and 3 lie, in
# consensus and to the pool, and accuse every other operator.
name: mend-300-seats
validators: 2100
operators: 30
committee_sizes: {4: 1, 7: 1}
slots: 100
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[10, 60], [60, 10]]
  jitter_ms: 5
events:
  - {at: 6, for: 82, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 1}
  - {at: 10, who: {ids: [2, 3]}, do: lie, how: mixed}
