# Five of seven move at one moment, one of them to an old disk. Then one dies, so the duties need the others' new links.
name: move-together
validators: 96
operators: 7
committee_sizes: {4: 1}
slots: 16
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[4, 40], [40, 4]]
  uplink_mbit: 100
events:
  - {at: 2.005, for: 0.4, who: {ids: [1, 2, 3, 4]}, do: kill, move: true}
  - {at: 2.005, for: 0.4, who: {ids: [5]}, do: kill, move: true, disk: stale, stale_slots: 2}
  - {at: 9.005, for: 0.4, who: {ids: [1, 2]}, do: kill, move: true}
  - {at: 11.005, who: {ids: [3]}, do: kill}
