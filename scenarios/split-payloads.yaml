# Payloads reach the nodes around their deadline, so the members of a committee often differ on whether one came in time.
name: split-payloads
validators: 128
operators: 12
committee_sizes: {4: 5, 7: 1}
slots: 256
ethereum_times: true
gloas_epoch: 0
block_ms: [1000, 3500]
import_spread_ms: 300
empty_share: 0.1
proposal_share: 0
dialects: [lighthouse, teku, nimbus, prysm, grandine]
payload_committee: 4
payload_ms: [2500, 4500]
payload_spread_ms: 1500
withheld_share: 0.05
network:
  rtt_ms: [[10, 90], [90, 10]]
  jitter_ms: 10
events:
  - {at: 0, who: {ids: [1]}, do: lie, how: mixed}
