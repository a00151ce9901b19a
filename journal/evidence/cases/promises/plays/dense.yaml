# Over 64 tasks in an operator's slot: one frame of votes for each peer, a busy collector's beat, and convicts.
# Two liars alter both kinds of frame, and honest members restart.
play:
  tricks: {11: [votes, partials, fuzz], 12: [votes, partials, distances]}
validators: 1280
operators: 12
committee_sizes: {4: 1, 7: 2}
slots: 48
slot_ms: 6000
slots_per_epoch: 6
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 2
block_ms: [300, 1400]
import_spread_ms: 200
empty_share: 0.15
proposal_share: 0.2
block_kb: 8
sync_committee: 16
payload_committee: 8
network: {rtt_ms: [[4, 40], [40, 4]], jitter_ms: 4}
events:
  - {at: 0, who: {ids: [11, 12]}, do: lie, how: repeat_packets}
  - {at: 26, for: 3, who: {ids: [11, 12]}, do: lie, how: equivocate}
  - {at: 8.2, for: 0.3, who: {ids: [1]}, do: kill, disk: power_loss}
  - {at: 20.1, for: 0.6, who: {ids: [2]}, do: pause}
  - {at: 32.2, for: 0.3, who: {ids: [3]}, do: kill, disk: empty}
