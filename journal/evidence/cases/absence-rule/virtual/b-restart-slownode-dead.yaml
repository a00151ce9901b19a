name: b-restart-slownode-dead
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}

events:
  - {at: 0, who: {ids: [4]}, do: kill}
  - {at: 4, who: {ids: [1]}, do: slow, delay_ms: 700}
  - {at: 7.6, for: 0.05, who: {ids: [1]}, do: kill, only: worker}
