name: e-extras-early-blip
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
aggregation: true
sync_committee: 8
preparation: true
builder_share: 0.5
gloas_epoch: 1
payload_committee: 4
events:
  - {at: 0.95, for: 0.3, who: {ids: [1,2]}, do: isolate}
