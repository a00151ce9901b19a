# The false envelopes beside a member of v0.3.1, which finds their blocks invalid.
play:
  old: [1]
  known: {duties_land: M2701}
  tricks: {4: [false_envelopes, warns_1]}
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 8
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 0
block_ms: [300, 1000]
proposal_share: 0.9
block_kb: 64
blobs: 3
build_ms: 100
network: {rtt_ms: [[6, 60], [60, 6]], jitter_ms: 10}
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}
