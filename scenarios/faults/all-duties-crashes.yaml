# Every duty, while as many operators as the committees tolerate crash, and come back with old disks.
name: all-duties-crashes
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
events:
  - {at: 1.5, for: 3, who: tolerated, do: kill, disk: stale, stale_slots: 1}
  - {at: 5.2, do: reshuffle}
