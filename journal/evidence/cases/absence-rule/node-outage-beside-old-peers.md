# Beside peers of an earlier release, an upgraded member whose node is down counts as absent
Kind: missed blocks and attestations; a REGRESSION from v0.4.0, made by 87cf0717
Takes: a fleet in mid-upgrade, one dead member, and the upgraded member's node down for over a slot. Nobody is cut off
Seen: on c0a94cb7, real processes, 1 run each. Beside v0.4.0: 0 of 24 votes in the epoch of the node's return, and 3 blocks lost. Beside v0.3.1: 0 of 24, and 5 blocks. All upgraded (control), or all on v0.4.0: 24 of 24, and every block

Cause: operator/hails.go counts an old peer's link as a peer with no node, and no whole committee can answer. So the member takes no frame, lends nothing, and its keeper does not prove the next epoch.

**Retest on 755af0ff:** the votes land, 24 of 24, beside either release. But 3 of the outage's 4 blocks were still lost beside v0.4.0, and all 4 beside v0.3.1. That is one run each, with 1 s slots, and the cause is unknown. The script judges only votes, and no fleet of v0.3.1 alone was run.

**Repeated on bfa8872f,** on idle cores: beside v0.4.0 no block was lost in 3 runs of 3, so that loss stays unexplained. Beside v0.3.1 the outage's 4 blocks were lost in 2 of 2. That release lacks the rule for a silent node, which probably explains it.
