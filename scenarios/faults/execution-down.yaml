# Every execution node hangs, and duties go on. Later one hangs while a member restarts, and the committee needs that member.
name: execution-down
validators: 16
operators: 4
slots: 24
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
committee_sizes: {4: 1}
events:
  - {at: 0.5, for: 9, who: all, do: execution_down}
  - {at: 11, for: 6, who: {ids: [1]}, do: execution_down}
  - {at: 12.5, for: 1, who: {ids: [2]}, do: kill}
  - {at: 19, who: {ids: [3]}, do: kill}
