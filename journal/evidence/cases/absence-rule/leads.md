# Leads: absences, clocks, vouches, imports and handovers

virtual/ has the scenarios, but for the drawn ones. They ran on main and v0.4.0, with TestScenarioFiles changed to print all landed duties. Figures are of 160, main against v0.4.0, on c0a94cb7.

## Costs that remain, in virtual time
- Two members without links over two slot starts, the second an epoch's: 122 against 154 (a-two-isolated).
- One dead, and all nodes down for 1.3 slots over an epoch's start, without finality: no attestation again, 90 against 155 (e-nodes-restart-nofin).
- One dead, and a member's blips at two slot starts in a row: 122 against 160 (e-two-blips).
- One dead, and a restart just before an epoch while the nodes are silent: 127 against 155 or 159 (e-restart-in-frozen, d-restart-no-node-dead).

## Held
- 24 drawn schedules of short faults, some under Izar or without finality: main landed at most 4 duties fewer than v0.4.0, and each audit passed.
- 98 drawn key changes with new seeds and three kinds of cut (virtual/handovers-with-cuts.patch): 95 passed. The audit failed three for partials that a cut had delayed, since the patch records no cut as a fault. One of those also missed a vote, with three members of seven faulty.
- Drawn failovers, 25 of each kind: our time limit ended the run in the 136th, and none had logged a failure.
- A cut and a failover beside peers of v0.3.1 (3 runs) or v0.4.0 (1): nobody was slashed, and the old links ended within 7 s (held-old-peer-and-a-cut.py). Duties' frames were under way in each run.

## Only read
- An old link is a whole contact, and only the hailed committee's links are probed. An idle operator with many committees of old peers may so take a slot for each to notice a cut.
- weighStart takes the earliest epoch over all committees of all pools. One other committee with 2f clocks behind may bring S3006 back.
- After a blip, the measured round trip can be 4 s, so the next slot's contact may take 6 s.
- review.go, the doubts about own votes, lastvotes.go and the vouch's refusal: no hole found.

## Not tried
Operators in several pools, real packet loss, NAT, TPMs, and any run of a vouch or of a pass that is taken back.
