# For bench/refresh-under-cuts.sh. The power cuts come from outside.
name: refresh-under-cuts
validators: 600
operators: 8
slots: 160
slot_ms: 2000
slots_per_epoch: 2
deadline_ms: 1500
block_kb: 16
