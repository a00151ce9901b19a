# Envelopes that trail. The liar keeps its own back, and passes the others' on spoilt, with false receipts and partials.
# Honest members forgive a bad leader when they restart, so they do that often.
play:
  tricks: {4: [kept_envelopes, echoes]}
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
  - {at: 3.7, for: 0.05, every: 8, who: {ids: [1, 2, 3]}, do: kill, only: worker}
