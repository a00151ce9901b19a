# How long an attestation takes with leanXMSS, on storm's three continents. Delete izar_epoch to compare with BLS.
name: izar-wait
validators: 256
operators: 12
committee_sizes: {4: 1}
slots: 16
slot_ms: 6000
slots_per_epoch: 8
gloas_epoch: 0
heze_epoch: 0
izar_epoch: 0
block_ms: [300, 1500]
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {busiest: 1}, do: lie, how: mixed}
  - {at: 0, who: {share: 0.2}, do: late_block, lag_ms: 300}
