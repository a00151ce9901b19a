# The demo in its first form: a liar, and an old disk that comes back early in the second epoch.
name: liar-and-early-old-disk
validators: 128
operators: 10
slots: 20
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
events:
  - {at: 0, who: {ids: [3]}, do: lie, how: equivocate}
  - {at: 9.01, for: 2, who: {ids: [6]}, do: kill, disk: stale, stale_slots: 4}
