# Five of 13 operators are dead, and the others restart in turn.
name: witnesses-away
seed: 950004
validators: 320
operators: 13
slots: 64
slots_per_epoch: 8
slot_ms: 2000
deadline_ms: 1500
block_ms: [100, 400]
block_kb: 16
events:
  - {at: 0, who: {ids: [9, 10, 11, 12, 13]}, do: kill}
  - {at: 2.3, for: 0.4, every: 2, who: {count: 1}, do: kill}
