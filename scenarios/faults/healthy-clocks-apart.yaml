# Two clocks are 300 ms ahead and two are 300 ms behind. Each is healthy, though they are further apart than one skew.
name: healthy-clocks-apart
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 5
slot_ms: 4000
slots_per_epoch: 4
deadline_ms: 2000
block_kb: 16
events:
  - {at: 0, who: {ids: [1, 2]}, do: clock, offset_ms: 300}
  - {at: 0, who: {ids: [3, 4]}, do: clock, offset_ms: -300}
