# For e2e/mend_test.go. A third of the pool is down for several times the standing rule's time, and comes back in two
# steps. Operators 2 and 3 accuse every other operator meanwhile.
name: mend-outage
validators: 600
operators: 30
committee_sizes: {4: 1, 7: 1}
slots: 56
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[10, 60], [60, 10]]
  jitter_ms: 5
events:
  - {at: 8, for: 32, who: {ids: [21, 22, 23, 24, 25, 26, 27, 28]}, do: kill}
  - {at: 8, for: 35, who: {ids: [29, 30]}, do: kill}
  - {at: 8, who: {ids: [2, 3]}, do: lie, how: withhold}
