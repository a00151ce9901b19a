# With over 32 peers, the questions after a stall keep out of a slot's rush. Each epoch's plans must be made all the same.
# All operators stall: early in an epoch, in its last slot but one, in its last slot, and in each of its slots.
name: stalls
validators: 320
operators: 40
slots: 40
slot_ms: 4000
slots_per_epoch: 4
deadline_ms: 1500
events:
  - {at: 4.65, for: 0.32, who: all, do: pause}
  - {at: 10.65, for: 0.32, who: all, do: pause}
  - {at: 15.1, for: 0.32, who: all, do: pause}
  - {at: 20.65, for: 0.32, who: all, do: pause}
  - {at: 21.65, for: 0.32, who: all, do: pause}
  - {at: 22.65, for: 0.32, who: all, do: pause}
  - {at: 23.4, for: 0.32, who: all, do: pause}
  # An idle process may have no timer due in so short a stall. These are long, and leave the questions time to wait.
  - {at: 28.1, for: 0.65, who: all, do: pause}
  - {at: 32.1, for: 0.65, who: all, do: pause}
  - {at: 33.1, for: 0.65, who: all, do: pause}
