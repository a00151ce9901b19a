# storm.yaml, where the late nodes wait for gossip. A block that is handed to one is imported in 100 ms.
name: storm-late-gossip
operator_skew: 0.5
slots: 32
block_ms: [300, 1500]
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {busiest: 1}, do: lie, how: mixed}
  - {at: 0, who: {count: 11}, do: lie, how: mixed}
  - {at: 0, who: {count: 12}, do: slow, delay_ms: 2500}
  - {at: 0, who: {share: 0.2}, do: late_gossip, lag_ms: 300}
  - {at: 2.1, for: 1.5, every: 4, who: {count: 6}, do: kill, disk: stale, stale_slots: 2}
  - {at: 3.05, for: 1, every: 4, who: {count: 6}, do: pause}
  - {at: 4.08, for: 2, every: 8, who: {count: 12}, do: isolate, direction: both}
