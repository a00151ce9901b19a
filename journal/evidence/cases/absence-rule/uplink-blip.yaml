name: uplink-blip
validators: 32
operators: 4
slots: 24
slot_ms: 6000
slots_per_epoch: 4
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
events:
  - {at: 1, do: no_finality}
  - {at: 11.9, for: 0.5, who: {ids: [1, 2]}, do: isolate}
  - {at: 11.9, for: 0.5, who: {ids: [1, 2]}, do: beacon_down}
