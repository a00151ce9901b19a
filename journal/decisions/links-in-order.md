# Links in the order of need

**2027-01-08 · commit 49d65d11 · replaced by [one-dialler](one-dialler.md)**

**Result:** On five cores, 200 operators set up in 138 s of CPU, where they took 702. When all of them restart, every possible duty lands from the second slot.
**One target is missed:** what a restart costs each operator still grows with its peers.

All runs had storm's three continents and 300 seats for each operator, on five cores that other work shared. Each figure is one run.

## The problem

We profiled a third of storm.yaml to find the cost of its duties, and found relays. Of 40 ms a duty, 13 went into handshakes, nearly all for lines, although nobody was behind NAT.
Dials began at 640 a second however busy the machine was. So the first test of each port timed out, and everybody took itself for hidden.
Each handshake with a relay that then ran out of time had two more candidates dialled, and its retries had no bound. That kept the machine busy, and the tests failing, until slot 4.

## The options

| Option | Result |
|---|---|
| A window of handshakes that slow answers narrow, as for [redials](redials.md) | Not built. A second pool's stalling peers could keep it shut |
| **A pace by our own wait for a processor; no relays until each peer is tried; a handshake that times out widens no search** | The set-up took 28 s for 136, and 138 s of CPU for 702. We did not measure the three apart |
| That, with peers in the order of their first duty | 200 restarted operators landed 12 of 416 duties in the second slot. The order was right, but the links that nobody needed yet filled the cores |
| **The same, and dials that no duty needs in two slots rest 50 times as long as we have waited** | All 416 landed. Before genesis no need is known, so the set-up takes 32 s for 23 |
| **Tell no peer which links we lack, while we are unsound or still dialling** | 52 profiles for an operator and a slot, for 127. It came with the row above |
| Resuming TLS | Not built. After a restart a ticket must come from the disk, as a secret. It would spare two of a handshake's five signatures and neither key exchange: under a fifth of the handshake by our estimate, and handshakes are a third of a start |

In the second row's run, two operators stood still for 1.2 s just before slot 0, while all 200 exchanged their views. They went on as after a restart, and the run exited 1, with 928 of 942 stressed duties.
That load is twice the full scenario's for each core. We then let the views' acknowledgements wait, which cut needless repairs. With all later changes the same seed landed all 942, at 16.1 ms a duty.
But two operators again stood still for over a second, earlier in the set-up, so that risk remains at such a load.

## What a restart costs

| Operators, and so peers | 50 | 100 | 200 |
|---|---|---|---|
| CPU for each, ms | 216 | about 340 | 575 |

The middle one is from a profile, and the others are from `bench/mass-restart.sh`. At 200, handshakes took 150 ms, the key manager's greetings 50, the views 35, and opening the folder 55.
The last includes a signature check for each of the pool's founders, which grows with the pool for good. The rest stops growing at 3.8 peers for each seat.

`bench/many-peers.sh` linked the 5,000 needed of 10,000 peers in 6.6 s, and all in 37 s, with both ends on two cores. No operator with so many peers has run duties.
The views were gathered for 0.4 ms a peer, twice, which would have been 8 s there. That is now a second at most.

## Late acknowledgements on lossy links

The same change lets a clean link's acknowledgement wait, so its first loss is repaired 500 ms later. We feared for the tail where losses are too rare to turn the copies on.

Real processes ran 1,600 validators on 24 operators for 24 slots, on storm's continents and real packets, with a liar, a slow member, late nodes, three kills and three pauses.
The first two builds ran side by side on four shared cores. The third is the second with no frame patient. Each cell has the stressed p99 in ms, of some 580 duties, and the possible duties that were missed.

| Loss | Seed | `3fc78cb5` | `8d2a6494` | That, with prompt acknowledgements |
|---|---|---|---|---|
| 3% | 9401 | 632; 35 | 540; 31 | |
| 3% | 9402 | 619; 12 | 546; 7 | |
| 3% | 9403 | 623; 0 | 562; 0 | |
| 0.2% | 9401 | 761; 12 | 599; 29 | 636; 9 |
| 0.2% | 9402 | 618; 23 | 583; 2 | 523; 29 |
| 0.2% | 9403 | 730; 0 | 625; 0 | 541; 0 |
| 0.02% | 9401 | 625; 15 | 533; 13 | 559; 17 |

Every eligible duty landed in every run, and the rule stays. The second build also has proven marks, which likely make its gain.
By itself the rule may cost some 35 ms of p99 at 0.2%, which is within the spread of these runs.
In the fourth row the first two builds both had 70 validators fenced at one restarted member. Their duties beside the liar land only when it happens to help.
