name: c-worker-edge-far
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
network: {rtt_ms: [[400]]}
events:
  - {at: 0, who: {ids: [4]}, do: kill}
  - {at: 7.93, for: 0.1, who: {ids: [2]}, do: kill, only: worker}
