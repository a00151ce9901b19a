# The control: one member holds its signatures until 400 ms after their deadline, and the judge must say so.
play:
  tricks: {1: [planted_late]}
  breaks: [nothing_late]
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 16
slot_ms: 3000
slots_per_epoch: 4
ethereum_times: true
gloas_epoch: 0
block_ms: [200, 600]
block_kb: 8
