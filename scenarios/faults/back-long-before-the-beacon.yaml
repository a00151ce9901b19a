# After a power cut, the operators are back over two epochs before their beacon nodes.
name: back-long-before-the-beacon
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 17
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
events:
  - {at: 1.8, for: 0.2, who: all, do: kill, disk: power_loss}
  - {at: 1.8, for: 10.4, who: all, do: beacon_down}
