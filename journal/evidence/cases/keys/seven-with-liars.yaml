# Two liars of seven, while the other five lose their disks, fill them, pause and part, and their nodes offer slashable duties.
name: seven-with-liars
validators: 36
operators: 7
committee_sizes: {7: 1}
slots: 72
slot_ms: 2000
slots_per_epoch: 6
deadline_ms: 1500
proposal_share: 0.5
block_kb: 16
events:
  - {at: 0, for: 36, who: {ids: [6, 7]}, do: lie, how: equivocate}
  - {at: 36, who: {ids: [6, 7]}, do: lie, how: false_history}
  - {at: 7.3, for: 0.3, every: 7, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 6.5}
  - {at: 8.2, for: 0.2, every: 11, who: {ids: [2]}, do: kill, disk: empty}
  - {at: 5.5, for: 3, every: 12, who: {ids: [3]}, do: full_disk}
  - {at: 8.1, for: 0.3, every: 12, who: {ids: [3]}, do: kill, only: worker}
  - {at: 6, for: 2.5, every: 6, who: {ids: [4, 5]}, do: partition}
  - {at: 10, for: 1, every: 13, who: {ids: [4]}, do: pause}
  - {at: 8.6, every: 12, do: reshuffle}
  - {at: 12, for: 12, who: all, do: bait, with: double}
  - {at: 24, for: 12, who: all, do: bait, with: proposal}
  - {at: 42, for: 12, who: all, do: bait, with: surround}
  - {at: 54, for: 10, do: no_finality}
