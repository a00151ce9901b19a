# Why a start does not trust the disk. Operator 3 misses an epoch, operator 1 comes back with a disk from
# before that epoch, and operator 4 lies. These three are a threshold that remembers nothing, and then their
# beacon nodes name a source that surrounds the forgotten votes. A build that trusts its disk is slashed.
name: old-disk-and-surround
validators: 24
operators: 4
committee_sizes: {4: 1}
slots: 18
slot_ms: 2000
slots_per_epoch: 6
deadline_ms: 1500
proposal_share: 0.25
block_kb: 16
events:
  - {at: 5.8, for: 6.2, who: {ids: [3]}, do: beacon_down}
  - {at: 11.8, for: 0.3, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 6.5}
  - {at: 12, who: {ids: [4]}, do: lie, how: false_history}
  - {at: 12, for: 6, who: all, do: bait, with: surround}
