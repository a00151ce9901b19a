# A lender at a handover. One member's nodes hang from before the switch until after it, and another is then restored to before it.
play:
  keys: dkg
  tricks: {7: [guarantees, questions, absent]}
  bears: {proposal: [beacon_down]}
  shows: [lent partials]
  commands: [{at: 0.2, run: splitkey pool refresh --all $POOL}]
validators: 8
operators: 7
committee_sizes: {7: 1}
slots: 40
slot_ms: 8000
slots_per_epoch: 2
ethereum_times: true
own_blocks: true
orphan_old_parents: true
preparation: true
gloas_epoch: 0
block_ms: [400, 1000]
proposal_share: 0.7
block_kb: 16
build_ms: 200
spare_ceremonies: true
events:
  - {at: 0, who: {ids: [7]}, do: lie, how: repeat_packets}
  - {at: [2.8, 8.8], for: 12, who: {ids: [1]}, do: beacon_down}
  - {at: 8, for: 6, who: {ids: [2, 3]}, do: bait, with: proposal}
  - {at: 22.3, for: 0.2, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 16}
  - {at: 28.3, for: 0.2, who: {ids: [3]}, do: kill, disk: empty}
