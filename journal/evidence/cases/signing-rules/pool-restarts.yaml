{name: c, validators: 60, operators: 8, committee_sizes: {4: 2, 7: 1}, slots: 26, slot_ms: 4000, slots_per_epoch: 4, deadline_ms: 3000, proposal_share: 0, network: {rtt_ms: [[20, 300], [300, 20]]},
 events: [{at: 0, who: {ids: [8]}, do: lie, how: silent}, {at: 0, who: {ids: [1, 2]}, do: clock, offset_ms: 480}, {at: 0, who: {ids: [3, 4]}, do: clock, offset_ms: -480},
 {at: 7.9, for: 0.05, who: {ids: [1, 2, 3, 4, 5, 6, 7]}, do: kill, only: worker}, {at: 14, for: 0.5, who: {ids: [1, 2, 3, 4, 5, 6, 7]}, do: kill}, {at: 21.6, for: 0.2, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 8}]}
