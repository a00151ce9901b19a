# For mixed-releases.py on v0.2.0, with --no-partials. The two that upgrade sign under the plans that they find.
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 24
slot_ms: 6000
ethereum_times: true
gloas_epoch: 0
block_ms: [300, 900]
proposal_share: 0
payload_committee: 1
payload_ms: [500, 2400]
payload_spread_ms: 500
withheld_share: 0.5
events:
  - {at: 2.1, for: 0.3, who: {ids: [1, 2]}, do: kill, graceful: true}
