name: b-rtt1500
validators: 32
operators: 4
slots: 32
slot_ms: 12000
slots_per_epoch: 8
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
network: {rtt_ms: [[1500]]}
events:
