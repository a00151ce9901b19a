# Plans move again and again, beside a liar, old disks, pauses, skewed clocks and nodes that bait.
validators: 192
operators: 7
committee_sizes: {4: 2, 7: 1}
slots: 80
slots_per_epoch: 16
slot_ms: 2000
deadline_ms: 1300
block_kb: 4
events:
  - {at: 0, who: {ids: [1]}, do: lie, how: mixed}
  - {at: 0, who: {ids: [2]}, do: clock, offset_ms: 200}
  - {at: 0, who: {ids: [3]}, do: clock, offset_ms: -200}
  - {at: 1.5, every: 5, do: reshuffle}
  - {at: 7.7, for: 0.3, every: 16, who: {count: 2}, do: kill, disk: stale, stale_slots: 6}
  - {at: 10.6, for: 0.3, every: 16, who: {count: 3}, do: kill, disk: stale, stale_slots: 5}
  - {at: 20.2, for: 2, every: 32, who: {count: 2}, do: pause}
  - {at: 44, for: 3, every: 16, who: all, do: bait, with: double}
