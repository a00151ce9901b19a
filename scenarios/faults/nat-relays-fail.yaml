# Seven of twelve are behind NAT. Three of the five relays fail at once, in each way in turn, as a slot begins.
name: nat-relays-fail
validators: 96
operators: 12
committee_sizes: {4: 1}
slots: 20
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[4, 40], [40, 4]]
  jitter_ms: 2
events:
  - {at: 0, who: {ids: [1, 2, 3, 4, 5, 6, 7]}, do: nat}
  - {at: 1.005, for: 2, who: {ids: [8, 9, 10]}, do: isolate}
  - {at: 5.005, for: 2, who: {ids: [8, 9, 10]}, do: slow, delay_ms: 700}
  - {at: 9.005, for: 2, who: {ids: [8, 9, 10]}, do: pause}
  - {at: 13.005, for: 2, who: {ids: [8, 9, 10]}, do: partition}
  - {at: 17.005, for: 1, who: {ids: [8, 9, 10]}, do: kill}
