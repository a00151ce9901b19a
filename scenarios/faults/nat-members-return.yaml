# Only two operators can be called. The others fail in turn, and each must be back in time for the next one's fault.
name: nat-members-return
validators: 96
operators: 7
committee_sizes: {4: 1}
slots: 24
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
network:
  rtt_ms: [[4, 40], [40, 4]]
  jitter_ms: 2
events:
  - {at: 0, who: {ids: [1, 2, 3, 4, 5]}, do: nat}
  - {at: 1.9, for: 3.05, who: {ids: [1]}, do: isolate}
  - {at: 6.005, for: 2.9, who: {ids: [2]}, do: pause}
  - {at: 11.005, for: 0.4, who: {ids: [3]}, do: kill, move: true}
  - {at: 13.005, for: 2.9, who: {ids: [4]}, do: partition}
  - {at: 17.005, for: 0.4, who: {ids: [5]}, do: kill, disk: power_loss}
  - {at: 19.005, who: {ids: [1]}, do: kill}
