name: d-frozen-slowpeer
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}

events:
  - {at: 4, who: {ids: [4]}, do: slow, delay_ms: 2500}
  - {at: 8, for: 0.9, who: all, do: frozen_node, freeze_ms: 2300}
