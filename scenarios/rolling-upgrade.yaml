# One member of four is dead, so each duty needs all three others. They are upgraded one by one, with every kind of
# duty on. e2e/upgrade_test.go puts the next release in the programs' place before the first kill.
name: rolling-upgrade
validators: 640
operators: 4
committee_sizes: {4: 1}
slots: 32
slot_ms: 2000
slots_per_epoch: 16
deadline_ms: 1300
aggregation: true
committee_length: 40
sync_committee: 16
network:
  rtt_ms: [[20]]
events:
  - {at: 2, who: {ids: [4]}, do: kill}
  - {at: 4.02, for: 0.3, who: {ids: [1]}, do: kill, graceful: true}
  - {at: 10.02, for: 0.3, who: {ids: [2]}, do: kill}
  - {at: 24.02, for: 0.3, who: {ids: [3]}, do: kill, disk: power_loss}
