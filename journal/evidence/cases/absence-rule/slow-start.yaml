name: slow-start
validators: 32
operators: 4
slots: 8
slot_ms: 12000
slots_per_epoch: 4
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
events:
  - {at: 0, who: {ids: [4]}, do: kill}
  - {at: 3.5, for: 0.6, who: {ids: [1]}, do: slow_disk, delay_ms: 1200}
  - {at: 3.7, for: 0.02, who: {ids: [1]}, do: kill, only: worker}
