# B2's load for each operator, on a fiftieth of the operators: about 300 seats each, on three continents. One lies in all of its committees.
name: seats
validators: 800
operators: 12
slots: 8
ethereum_times: true
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
events:
  - {at: 0, who: {busiest: 1}, do: lie, how: mixed}
