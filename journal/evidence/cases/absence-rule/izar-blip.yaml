name: izar-blip
validators: 16
operators: 4
slots: 24
slot_ms: 6000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
gloas_epoch: 0
heze_epoch: 0
izar_epoch: 1
events:
  - {at: 9.9, for: 0.5, who: {ids: [1, 2]}, do: isolate}
