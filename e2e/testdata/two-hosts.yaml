# Liars and aggregates both need shares on other machines than their operators'.
name: two-hosts
validators: 48
operators: 10
committee_sizes: {7: 1}
slots: 6
slot_ms: 3000
slots_per_epoch: 4
deadline_ms: 2000
block_kb: 16
aggregation: true
events:
  - {at: 0, who: {ids: [3, 9]}, do: lie, how: equivocate}
