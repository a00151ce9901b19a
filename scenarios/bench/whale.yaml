# A fifth of leviathan.yaml: one operator with about 94,000 seats on two cores, beside a liar. It needs eight cores.
name: whale
validators: 100000
operators: 40
operator_skew: 1.5
slots: 7
slot_ms: 6000
events:
  - {at: 0, who: {busiest: 1}, do: pin, cores: 2}
  - {at: 0, who: {ids: [2]}, do: lie, how: bad_partial}
