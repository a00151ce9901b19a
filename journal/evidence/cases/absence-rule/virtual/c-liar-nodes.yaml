name: c-liar-nodes
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}

events:
  - {at: 0, who: {ids: [4]}, do: lie, how: silent}
  - {at: 8, for: 0.9, who: {ids: [1,2,3]}, do: frozen_node, freeze_ms: 2300}
