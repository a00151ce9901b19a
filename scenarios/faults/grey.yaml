# One operator after another is half broken: a cut route, one cut one way, a link that flaps, a slow node and a frozen node.
name: grey
validators: 48
operators: 8
slots: 16
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 16
events:
  - {at: 1.005, for: 1, who: {ids: [1]}, do: cut, peers: {share: 0.5}}
  - {at: 4.005, for: 1, who: {ids: [2]}, do: cut, peers: {ids: [3]}, direction: out}
  - {at: 7.005, for: 2, who: {ids: [4]}, do: flap, down_ms: 700, up_ms: 600}
  - {at: 11, for: 1, who: {ids: [5]}, do: slow_node, delay_ms: 400}
  - {at: 13, for: 2, who: {ids: [6]}, do: frozen_node, freeze_ms: 1000}
