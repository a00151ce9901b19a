# For a pool's accounts: every source of income on both sides of Gloas, and a dead operator to replace.
name: books
validators: 8
operators: 5
committee_sizes: {4: 1}
slots: 72
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 4
own_blocks: true
orphan_old_parents: true
proposal_share: 0.5
builder_share: 0.67
empty_share: 0.1
sync_committee: 4
gloas_epoch: 6
withheld_share: 0.3
unenforced_share: 0.2
listed_builders: 2
events:
  - {at: 0, who: {ids: [1]}, do: kill}
