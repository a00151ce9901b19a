name: d-peers-restart-nofin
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
  - {at: 1, do: no_finality}
  - {at: 14.5, for: 0.3, who: {ids: [1,2]}, do: kill, only: worker}
