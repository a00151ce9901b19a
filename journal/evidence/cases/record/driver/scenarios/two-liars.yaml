# Two of seven lie. The others lose their disks in each way, and the nodes then offer each kind of bait.
name: two-liars
validators: 12
operators: 7
committee_sizes: {7: 1}
slots: 20
slots_per_epoch: 4
slot_ms: 3000
deadline_ms: 2500
block_kb: 4
events:
  - {at: 0, who: {ids: [1, 2]}, do: lie, how: mixed}
  - {at: 4.9, for: 0.3, who: {ids: [3, 4, 5]}, do: kill, disk: stale, stale_slots: 3}
  - {at: 5.3, for: 2, who: all, do: bait, with: double}
  - {at: 10.9, for: 0.3, who: {ids: [5, 6]}, do: kill, disk: empty}
  - {at: 10.9, for: 0.3, who: {ids: [7]}, do: kill, disk: corrupt}
  - {at: 11.3, for: 2.5, who: all, do: bait, with: surround}
  - {at: 16.1, for: 0.2, who: {ids: [3, 4]}, do: kill, disk: power_loss}
  - {at: 16, for: 2, who: all, do: bait, with: proposal}
