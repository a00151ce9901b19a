# For e2e/mend_test.go. Operator 1 stays linked, and lies in consensus and to the pool.
name: mend-cheat
validators: 120
operators: 10
committee_sizes: {4: 1, 7: 1}
slots: 56
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
events:
  - {at: 4, who: {ids: [1]}, do: lie, how: bad_partial}
