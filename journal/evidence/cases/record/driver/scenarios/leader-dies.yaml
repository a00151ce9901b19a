# A distant member of four crashes just after it has proposed, in each slot but the first. Blocks have a blob.
name: leader-dies
validators: 8
operators: 4
committee_sizes: {4: 1}
slots: 10
ethereum_times: true
block_kb: 128
blobs: 1
build_ms: 300
network:
  rtt_ms: [[10, 160, 200, 180], [160, 10, 90, 100], [200, 90, 10, 120], [180, 100, 120, 10]]
events:
  - {at: 1.04, for: 0.3, every: 1, who: {ids: [4]}, do: kill}
