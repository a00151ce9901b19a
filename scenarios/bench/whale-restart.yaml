# whale.yaml, with the whale killed in mid-epoch and started again in slot 3: see bench/restart.sh.
name: whale-restart
validators: 32000
operators: 40
operator_skew: 1.5
slots: 8
events:
  - {at: 0, who: {busiest: 1}, do: pin, cores: 2}
  - {at: 0, who: {ids: [2]}, do: lie, how: bad_partial}
  - {at: 2.01, for: 1.49, who: {busiest: 1}, do: kill, disk: power_loss}
