name: b-two-blip-node-nofin
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}

events:
  - {at: 1, do: no_finality}
  - {at: 15.95, for: 0.25, who: {ids: [1,2]}, do: isolate}
  - {at: 15.95, for: 0.25, who: {ids: [1,2]}, do: beacon_down}
