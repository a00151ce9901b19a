# The price of a forecast. One member is dead, and another is back with an empty disk just before an epoch's last slot.
# The chain finalises, so every duty of the next epoch is eligible, those of its first slot too.
name: empty-disk-before-the-edge
validators: 64
operators: 4
committee_sizes: {4: 1}
slots: 24
slots_per_epoch: 8
slot_ms: 3000
deadline_ms: 2000
block_kb: 4
events:
  - {at: 0, who: {ids: [1]}, do: kill}
  - {at: 14.6, for: 0.2, who: {ids: [2]}, do: kill, disk: empty}
