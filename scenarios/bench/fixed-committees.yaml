# Seven operators in ten committees of 6,400 validators, so about 40,000 seats each.
name: fixed-committees
validators: 64000
operators: 7
committees: 10
slots: 9
slot_ms: 4000
