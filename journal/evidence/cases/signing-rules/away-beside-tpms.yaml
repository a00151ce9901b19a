{name: k, validators: 16, operators: 4, committee_sizes: {4: 1}, slots: 17, slot_ms: 2000, slots_per_epoch: 8, deadline_ms: 1800, block_ms: [100, 200], proposal_share: 0, tpm_share: 1,
 events: [{at: 7.7, for: 3, who: {ids: [1, 2, 3]}, do: kill, only: worker}]}
