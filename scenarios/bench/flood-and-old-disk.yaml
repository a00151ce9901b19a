# For bench/restarts.sh: old-disk-and-bait.yaml under a flood, with an empty disk and a restart at an epoch's edge too.
name: flood-and-old-disk
validators: 24
operators: 4
committee_sizes: {4: 1}
slots: 24
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
proposal_share: 0.25
block_kb: 16
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: flood}
  - {at: 1, for: 1.8, who: {ids: [3]}, do: beacon_down}
  - {at: 2.8, for: 0.2, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 2}
  - {at: 5, for: 2, who: all, do: bait, with: double}
  - {at: 7.8, for: 0.5, who: {ids: [1, 2]}, do: kill}
  - {at: 11.8, for: 0.2, who: {ids: [3]}, do: kill, disk: empty}
  - {at: 16, for: 2, who: all, do: bait, with: surround}
