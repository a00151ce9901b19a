# Every duty, with as many liars as the committees tolerate.
name: all-duties-liars
validators: 24
operators: 10
slots: 8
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
events:
  - {at: 0, who: tolerated, do: lie, how: mixed}
