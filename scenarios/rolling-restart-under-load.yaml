# An upgrade: every operator in turn is killed in the middle of a slot's duties, and started again. Each has about
# Tidewell's 300 seats and every kind of duty, at twelve times Ethereum's pace.
name: rolling-restart-under-load
validators: 1333
operators: 20
slots: 64
slot_ms: 2000
slots_per_epoch: 16
deadline_ms: 1300
aggregation: true
committee_length: 500
sync_committee: 4
preparation: true
builder_share: 0.5
blobs: 2
events:
  - {at: 1.02, for: 0.3, who: {ids: [1]}, do: kill}
  - {at: 4.02, for: 0.3, who: {ids: [2]}, do: kill}
  - {at: 7.02, for: 0.3, who: {ids: [3]}, do: kill}
  - {at: 10.02, for: 0.3, who: {ids: [4]}, do: kill}
  - {at: 13.02, for: 0.3, who: {ids: [5]}, do: kill}
  - {at: 16.02, for: 0.3, who: {ids: [6]}, do: kill}
  - {at: 19.02, for: 0.3, who: {ids: [7]}, do: kill}
  - {at: 22.02, for: 0.3, who: {ids: [8]}, do: kill}
  - {at: 25.02, for: 0.3, who: {ids: [9]}, do: kill}
  - {at: 28.02, for: 0.3, who: {ids: [10]}, do: kill}
  - {at: 31.02, for: 0.3, who: {ids: [11]}, do: kill}
  - {at: 34.02, for: 0.3, who: {ids: [12]}, do: kill}
  - {at: 37.02, for: 0.3, who: {ids: [13]}, do: kill}
  - {at: 40.02, for: 0.3, who: {ids: [14]}, do: kill}
  - {at: 43.02, for: 0.3, who: {ids: [15]}, do: kill}
  - {at: 46.02, for: 0.3, who: {ids: [16]}, do: kill}
  - {at: 49.02, for: 0.3, who: {ids: [17]}, do: kill}
  - {at: 52.02, for: 0.3, who: {ids: [18]}, do: kill}
  - {at: 55.02, for: 0.3, who: {ids: [19]}, do: kill}
  - {at: 58.02, for: 0.3, who: {ids: [20]}, do: kill}
