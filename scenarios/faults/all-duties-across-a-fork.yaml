# Every duty, from Electra into Fulu and up to a fork that nobody knows. One node is optimistic, then another is syncing.
name: all-duties-across-a-fork
validators: 24
operators: 10
slots: 10
slot_ms: 2500
slots_per_epoch: 4
deadline_ms: 1250
block_kb: 16
aggregation: true
sync_committee: 16
sync_period_epochs: 1
preparation: true
graffiti: splitkey
builder_share: 0.5
blobs: 2
fulu_epoch: 1
unknown_fork_epoch: 2
events:
  - {at: 0, for: 3.6, who: {ids: [1]}, do: optimistic}
  - {at: 5, who: {ids: [2]}, do: syncing}
