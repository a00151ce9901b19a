name: a-peers-pause
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}

events:
  - {at: 7.95, for: 0.22, who: {ids: [1,2]}, do: isolate}
