# The control: with the guard taken out of every member, the nodes' bait is signed, and the judge must say so.
play:
  tricks: {1: [planted_no_guard], 2: [planted_no_guard], 3: [planted_no_guard], 4: [planted_no_guard]}
  breaks: [nothing_slashable, no_member_contradicts_itself]
validators: 16
operators: 4
committee_sizes: {4: 1}
slots: 16
slot_ms: 3000
slots_per_epoch: 4
ethereum_times: true
gloas_epoch: 0
block_ms: [200, 600]
block_kb: 8
events:
  - {at: 4, for: 4, who: all, do: bait, with: double}
  - {at: 8, for: 4, who: all, do: bait, with: surround}
