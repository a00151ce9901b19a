name: e-clock-blip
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
  - {at: 3.5, for: 4, who: {ids: [1]}, do: clock, offset_ms: 3600000}
  - {at: 5.95, for: 0.3, who: {ids: [1]}, do: isolate}
