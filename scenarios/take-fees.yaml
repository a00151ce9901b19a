# Over 1,000 proposals under Gloas, while f members of every committee try to take the fees.
name: take-fees
validators: 16
operators: 7
committee_sizes: {4: 1, 7: 1}
committees: 4
slots: 1056
ethereum_times: true
dialects: [lighthouse, teku, nimbus, prysm, grandine]
gloas_epoch: 0
block_ms: [1000, 3500]
block_kb: 4
build_ms: 300
builder_share: 0.9
bid_spread: 0.05
bid_rise: 0.02
unenforced_share: 0.2
network:
  rtt_ms: [[10, 90], [90, 10]]
  jitter_ms: 10
events:
  - {at: 0, who: tolerated, do: lie, how: take_fees}
