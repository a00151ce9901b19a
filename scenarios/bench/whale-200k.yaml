# whale.yaml, seven times as large: one operator with over 200,000 seats on two cores, beside the same liar.
name: whale-200k
validators: 216000
operators: 40
operator_skew: 1.5
slots: 16
events:
  - {at: 0, who: {busiest: 1}, do: pin, cores: 2}
  - {at: 0, who: {ids: [2]}, do: lie, how: bad_partial}
