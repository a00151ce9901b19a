# far.yaml at its worst: the heads split as the wait ends, and two liars mark the block and use up their rounds.
name: far-liars-mark
seed: 121116
validators: 8
operators: 7
committee_sizes: {7: 1}
slots: 160
slots_per_epoch: 8
slot_ms: 4000
proposal_share: 0
block_ms: [1850, 2000]
network:
  rtt_ms: [[10, 100, 200, 270], [100, 10, 160, 220], [200, 160, 10, 280], [270, 220, 280, 10]]
  jitter_ms: 10
events:
  - {at: 0, who: {ids: [1, 2]}, do: lie, how: equivocate}
  - {at: 0, who: {ids: [3, 5, 6]}, do: late_block, lag_ms: 700}
