# A third of a pool is behind NAT. Those restart, a region loses power and returns, and then nearly all restart.
name: nat-returns
validators: 1344
operators: 42
slots: 14
slots_per_epoch: 16
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
  loss_percent: 1
events:
  - {at: 0, who: {ids: [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14]}, do: nat}
  - {at: 1.5, for: 0.4, who: {ids: [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14]}, do: kill}
  - {at: 5.5, for: 2.4, who: {region: 2}, do: kill, disk: power_loss}
  - {at: 11.4, for: 0.4, who: {ids: [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36]}, do: kill}
