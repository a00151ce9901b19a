name: d-slowdisk-restart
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
  - {at: 7, for: 1.5, who: {ids: [1]}, do: slow_disk, delay_ms: 1200}
  - {at: 7.7, for: 0.02, who: {ids: [1]}, do: kill}
