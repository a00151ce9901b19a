# churn.yaml with a third of its operators, and each fault on the same share of them.
name: churn-small
seed: 950001
validators: 640
operators: 20
operator_skew: 0.5
slots: 128
slot_ms: 3000
deadline_ms: 2000
block_ms: [100, 600]
block_kb: 64
network:
  rtt_ms: [[10, 45, 100], [45, 10, 80], [100, 80, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {ids: [9]}, do: kill}
  - {at: 0, who: {ids: [2, 8]}, do: clock, offset_ms: 300}
  - {at: 0, who: {ids: [3, 10]}, do: clock, offset_ms: -300}
  - {at: 1.3, for: 0.4, every: 3.21, who: {count: 1}, do: kill}
  - {at: 5.1, for: 0.7, every: 11, who: {count: 2}, do: pause}
  - {at: 13.4, for: 1.5, every: 32, who: {ids: [1, 6, 12]}, do: clock, offset_ms: 900}
  - {at: 21.2, for: 1.2, every: 32, who: {count: 1}, do: kill, disk: stale, stale_slots: 40}
  - {at: 38.3, for: 0.5, who: all, do: kill}
  - {at: 64, do: no_finality}
  - {at: 72.1, for: 0.5, who: all, do: kill}
  - {at: 103.2, for: 5, who: {region: 2}, do: kill, disk: power_loss}
