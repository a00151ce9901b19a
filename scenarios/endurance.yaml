# 256 epochs of every duty, with a fault every few slots. Operators 1 to 6 are never restarted, so whatever
# they leak adds up: `make endurance` watches them. Operator 12 lies throughout.
name: endurance
validators: 120
operators: 12
slots: 2048
slot_ms: 800
slots_per_epoch: 8
deadline_ms: 500
block_kb: 16
aggregation: true
committee_length: 100
sync_committee: 4
sync_period_epochs: 4
preparation: true
builder_share: 0.5
blobs: 1
events:
  - {at: 0, who: {ids: [12]}, do: lie, how: mixed}
  - {at: 2.1, for: 2, every: 64, who: {ids: [7]}, do: kill, disk: power_loss}
  - {at: 8.05, for: 1, every: 64, who: {ids: [8]}, do: kill, disk: stale, stale_slots: 6}
  - {at: 14.5, for: 3, every: 64, who: {ids: [9]}, do: kill, disk: empty}
  - {at: 20.1, for: 3, every: 64, who: {count: 1}, do: pause}
  - {at: 26, for: 3, every: 64, who: {count: 1}, do: isolate}
  - {at: 31, for: 3, every: 64, who: {count: 1}, do: beacon_down}
  - {at: 36, for: 2, every: 64, who: {count: 1}, do: full_disk}
  - {at: 40, for: 2, every: 64, who: {count: 1}, do: slow_disk, delay_ms: 300}
  - {at: 44, for: 2, every: 64, who: {count: 1}, do: clock, offset_ms: 2000}
  - {at: 51, for: 2, every: 64, who: {count: 1}, do: bait, with: double}
  - {at: 55, for: 2, every: 64, who: {count: 1}, do: fork}
  - {at: 59, for: 2, every: 64, who: {count: 1}, do: slow, delay_ms: 600}
  - {at: 11.5, every: 50, do: reshuffle}
  - {at: 100, for: 24, every: 200, do: no_finality}
