# Two members of four restart 0.6 s apart, while the chain does not finalise. Neither may keep the other fenced.
name: two-restarts-without-finality
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 11
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
block_kb: 16
events:
  - {at: 0, do: no_finality}
  - {at: 2.8, for: 0.1, who: {ids: [1]}, do: kill}
  - {at: 3.1, for: 0.1, who: {ids: [2]}, do: kill}
