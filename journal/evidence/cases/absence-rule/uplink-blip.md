# Without finality, a 3 s outage of two members' uplink stops the committee's attestations until a vouch
Kind: missed duties; a REGRESSION from v0.4.0. It is accepted that a cut may cost what a reboot does
Takes: two of four members lose peers and node for 3 s over an epoch's start. Nobody is dead, and no process ends
Seen: on 2dbee4a1, real processes, 1 of 1: 119 of 216 duties, and no attestation after the blip. v0.4.0: 215. Control (1.8 s): 216

With finality it costs the epoch (virtual time: 127 of 160; v0.4.0 160). With the nodes up, a cut over the two last slot starts does the same (90 against 154 without finality).

Cause: the return is a start, the keeper proves none past the epoch last heard in, and two members cannot adopt a plan or lower their source.

**Retest on 29648e0e:** passes, 207 of 216. A longer cut still shows it: virtual/e-nodes-restart-nofin.
