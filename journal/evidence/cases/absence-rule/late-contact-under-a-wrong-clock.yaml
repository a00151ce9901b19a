name: late-contact-under-a-wrong-clock
validators: 32
operators: 4
slots: 20
slot_ms: 6000
slots_per_epoch: 4
ethereum_times: true
block_kb: 16
committee_sizes: {4: 1}
events:
  - {at: 0, who: {ids: [4]}, do: kill}
  - {at: 1.5, for: 6, who: {ids: [1]}, do: clock, offset_ms: 3600000}
  - {at: 5.9, for: 0.5, who: {ids: [1]}, do: isolate}
