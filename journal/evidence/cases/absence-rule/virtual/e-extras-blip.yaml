name: e-extras-blip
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
events:
  - {at: 9.95, for: 0.3, who: {ids: [1,2]}, do: isolate}
