# The known issue M15: nobody is faulty, and a reorg draws the attesters again early in an epoch.
name: reshuffle
validators: 48
operators: 4
committee_sizes: {4: 1}
slots: 16
slots_per_epoch: 16
slot_ms: 2000
deadline_ms: 1500
block_kb: 4
events:
  - {at: 1.5, do: reshuffle}
