# Beside one dead member, nodes that answer 2.3 s late in an epoch's first slot cost the whole epoch
Kind: missed duties; a REGRESSION from v0.4.0
Takes: one dead member of four, and the three others' nodes 2.3 s late once. Nobody is cut off
Breaks: docs/safety.md promise 3 (the later slots of the epoch have one faulty member)
Seen: on 2dbee4a1, real processes, 1 of 1: 39 of 72 duties. v0.4.0: 72. Control (1.7 s): 72

In virtual time, of 160 (v0.4.0 in brackets): 127 (160); without finality no attestation again, 95 (160); late in each slot, nothing is signed, 20 (160); under Izar in mid-epoch, every later block, 135 (160).

Cause: recovery/absence.go judgeSilence ends the grace if no node has answered in 2 s, and operator/hails.go waives the node only for a whole committee.

**Retest on 29648e0e:** passes, 72 of 72.
