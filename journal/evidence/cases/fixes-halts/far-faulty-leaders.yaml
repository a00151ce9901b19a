# Committees of seven over three regions. One member stalls on a slow link, and one is cut off just after each slot begins.
validators: 16
operators: 7
committee_sizes: {7: 1}
slots: 40
slots_per_epoch: 4
slot_ms: 5000
deadline_ms: 4000
proposal_share: 1
block_kb: 100
build_ms: 1800
own_blocks: true
network:
  rtt_ms: [[10, 100, 350], [100, 10, 300], [350, 300, 10]]
  jitter_ms: 40
events:
  - {at: 1.1, for: 0.2, who: {ids: [3, 4, 5]}, do: kill, graceful: true}
  - {at: 0, who: {ids: [1]}, do: lie, how: stall}
  - {at: 0, who: {ids: [1]}, do: slow, delay_ms: 300}
  - {at: 8.1, for: 0.6, every: 1, who: {ids: [2]}, do: isolate}
