# For ../fixes-halts/mixed-releases.py: each killed operator comes back upgraded. So guests and forwarders meet in all four pairings.
name: nat-beside-v031
validators: 48
operators: 10
committee_sizes: {4: 1}
slots: 48
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1800
block_kb: 16
events:
  - {at: 0, who: {ids: [1, 2, 3, 4, 5]}, do: nat}
  - {at: 1.5, for: 0.1, who: {ids: [1]}, do: kill}
  - {at: 9.5, for: 0.1, who: {ids: [6]}, do: kill}
  - {at: 17.5, for: 0.1, who: {ids: [2]}, do: kill}
  - {at: 25.5, for: 0.1, who: {ids: [7]}, do: kill}
  - {at: 33.5, for: 1.5, who: {ids: [6]}, do: pause}
  - {at: 41.5, for: 1.5, who: {ids: [8]}, do: pause}
