# For bench/overload.sh, which takes most of the busiest operator's one core away. The liar makes it needed in most duties.
name: overload
validators: 16000
operators: 20
operator_skew: 1.5
slots: 8
slots_per_epoch: 8
events:
  - {at: 0, who: {busiest: 1}, do: pin, cores: 1}
  - {at: 0, who: {ids: [2]}, do: lie, how: bad_partial}
