# For bench/rebalance.sh: Tidewell's full size in three regions, where 30 more operators join. See docs/testing.md.
name: rebalance
operators: 630
joiners: 30
slots: 320
ethereum_times: true
block_ms: [500, 2500]
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
