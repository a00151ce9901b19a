# Lost disks under bait, wrong clocks, a liar, cuts and full disks, on a pool's keys.
name: lost-disks
seed: 950002
validators: 320
operators: 12
slots: 96
slots_per_epoch: 8
slot_ms: 3000
deadline_ms: 2000
block_ms: [100, 600]
block_kb: 64
network:
  rtt_ms: [[10, 45], [45, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {ids: [5]}, do: lie, how: mixed}
  - {at: 10.3, for: 0.6, who: all, do: kill, disk: stale, stale_slots: 9}
  - {at: 11, for: 3, who: all, do: bait, with: double}
  - {at: 26.3, for: 0.6, who: all, do: kill, disk: empty}
  - {at: 27, for: 3, who: all, do: bait, with: surround}
  - {at: 42.1, for: 0.6, who: {share: 0.5}, do: kill, disk: corrupt}
  - {at: 42, for: 3, who: all, do: bait, with: proposal}
  - {at: 50, for: 3, who: {count: 2}, do: full_disk}
  - {at: 52.05, for: 0.7, every: 13, who: {count: 3}, do: kill, disk: power_loss}
  - {at: 58, for: 4, who: {region: 1}, do: partition}
  - {at: 66, for: 3, who: all, do: clock, offset_ms: 26000}
  - {at: 67.2, for: 0.5, who: {share: 0.5}, do: kill, disk: empty}
  - {at: 81.1, for: 2, who: {count: 2}, do: pause}
  - {at: 84, for: 3, who: {count: 2}, do: isolate, direction: both}
