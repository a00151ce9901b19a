# A starved machine

**2027-01-10 · holds**

**Result:** At `defaf691`, a pool of 600 that was short of processors collapsed, and stayed down once they were back: 5,659 of 8,757 duties missed, at 186 ms of CPU each. Two reactions fed the overload: the search for a detour, and what a stall sends to all peers. Both are now bounded, and the pool is whole again in the first slot after the starvation. It missed 124, 138 and 281 duties, where `3fefb753` missed 140, 200 and 195. So it is about level, and **not shown to be better**.

## The problem

Two of three runs of storm on a contended host [missed 5,878 and 1,028 eligible duties](../evidence/where-the-time-goes.md#on-a-starved-machine), where `3fefb753` missed none.

Busy loops alone did not reproduce that. With 50 for each core, a duty took 24.9 ms against 23.2, and 46 eligible duties were missed against none. But counters in a scratch build showed the first cause: up to 67,000 carried frames in a slot, beside 80,000 datagrams of duties.
The collapse also needs a stall of over a second, which counts as a start. `bench/starve.sh 50` has both, and gave the failed run's very cost. These are its counts for all 600 operators, on 32 cores, with seed 9751:

| In a slot | No starvation | `3fefb753`, the slot after the stall | `defaf691`, that slot | `defaf691`, three slots after the last busy loop |
|---|---|---|---|---|
| Datagrams | 81,000 | 124,000 | 1,120,000 | 1,025,000 |
| Carried frames | 0 | | 1,945,000 | 3,616,000 |
| Detours dialled | 0 | | 9,262 | 18,000 |
| Calls to forwarders | 1,000 | 92 | 25,000 | 66,000 |
| Operators that stalled | 0 | 0 | 243 | 102 |
| Views and clocks | 150 | 105 | 773,000 | 627,000 |

1. **A datagram that was acknowledged late brought a ping, and 250 ms later a search.** A search is 24 frames on cold TCP streams, six of them to the peer that is too busy. Late answers then made handshakes for detours, which were late too, and were sought in turn. The allowance of 8 searches a second was 23 times an operator's ordinary traffic.
2. **A stall sent five frames for each peer:** our clock, a question about the start, the peer's clock, its answer, and our clock again. `3fefb753` sent two. Each clock is also a step of the engine. One stall of all was the traffic of 17 slots, and caused the next.

## The options

| Option | Verdict |
|---|---|
| Seek nobody while our own timers ring late | Not built. It helps only where both ends share a machine. A busy peer's idle fellows would still all seek it |
| Wait longer before a search | Not built. It loses the slot that finds a real cut, and any fixed wait is too short for some overload |
| **Ask our kernel whether the peer's has acknowledged the stream** | Chosen. A kernel answers however busy the process is, so this tells a broken route from a slow peer or from our own stall. It costs the peer nothing, and needs no ping |
| **A search that proves needless costs 16** | Chosen too, since a crowded uplink delays a kernel's acknowledgements. In a test with 24 peers and ten such delays, 208 searches became 63 |
| The same, but once in 32 s for each peer, against liars | Built first: 133 searches. A peer's own pause now doubles instead |
| **Tell the clock after a start only if it has moved, and for a question but not for an answer** | Chosen: three frames for each peer |
| Repeat questions at 32 a second | Built first. It ended the collapse, but moved the questions into the next slot's rush. It also made a stall late in an epoch slow to clear |
| **That, but outside the rush, and with a reserve for a start that is in a hurry** | Chosen |
| **Call ourselves sound again no sooner than 100 ms a peer after the last time** | Chosen, by reading: each change goes to every peer. No run showed it as a cause |

## Measured

`bench/starve.sh 50`, in turn on one machine of 32 cores, with the counters built in. The missed duties include those that no program could land.

| Seeds 9751 to 9753 | Missed, of 8,757 | CPU a duty, ms | Most carried frames in a slot |
|---|---|---|---|
| `3fefb753` | 140, 200, 195 | 29.9, 27.9, 25.5 | |
| `defaf691`, the first seed only | **5,659** | **185.8** | 3,616,000 |
| With questions at a steady rate | **523, 323, 360** | 29.7, 31.0, 29.6 | 6,233 |
| The final form, `f05f5718`, later and not in turn | 124, 138, **281** | 30.4, 26.0, **34.3** | 12,000 |

The third row was still worse than `3fefb753`. Besides its questions in the rush, it moved 60 to 181 MB in the last starved slot, against 19 to 34: a starved node looks late, and each of its operator's fellows was asked for the block.
The two cures were not timed apart at full size.

The last row's second run was easier: under half of its operators took the stall for a start, and we did not find out why. In its third, 908 links fell silent, and 479 detours were dialled just after the starvation. We suspect the search that is meant for a proxy, and have not traced it.

The final form has the questions outside the rush, and asks one fellow for a block. `OPERATORS=200 VALIDATORS=7400 bench/starve.sh 50`, in turn on six cores of a busy machine:

| Seeds 9757 to 9759 | Missed, of 1,631 | CPU a duty, ms |
|---|---|---|
| `3fefb753` | 34, 23, 33 | 30.8, 27.5, 25.2 |
| `62d0de8d` | 30, 21, 26 | **34.3, 32.6**, 23.6 |

Both broken-route cases of [detours](detours.md) still land all 18 blocks and 288 attestations. Their slowest came at 1,096 ms, with a build of 1,000.

## A narrow uplink

A rehearsal with narrow tunnels had moved twice the bytes. That has the same cause, and one more. Here 40 operators have 3,200 validators and uplinks of 0.5 Mbit/s, on lossy.yaml's continents with no other loss, for 8 slots with no proposals. Each figure is one run, and **every run broke the promise**: the uplink is too narrow for the duties.

| Seed 9755, of 784 eligible duties; 9756, of 786 | Missed | Carried frames | Packets sent |
|---|---|---|---|
| `3fefb753` | 24; 46 | | 232,000; 262,000 |
| `defaf691` | **561** | 384,000 | 723,000 |
| With the kernel asked, and false alarms priced | 30, 29; 64 | 58,000, 66,000; 55,000 | 335,000, 356,000; 375,000 |
| That, with one copy of each frame | 27 | 60,000 | 236,000 |
| **The third row, and no search for a peer that answers a probe** | 19; 53 | 47,000; 58,000 | 310,000; 332,000 |

The other cause is the copies, which `3fefb753` has too: a queue's losses double the datagrams. With one copy the median wait fell from 1,060 to 790 ms. We did not ship that. Only a longer round trip tells a queue's loss from a wire's, and a busy processor lengthens it too, so a lossy link would lose its copies in each rush.
Some 25 needless detours still come up in such a run.

## Fewer acknowledgements

A third of a storm's datagrams were bare acknowledgements. A frame let its own wait only with 3 s left to the deadline, so with a deadline of 4 s most did not. It now takes 2 s.

| 110 operators, side by side on six cores, one run | 3 s | 2 s |
|---|---|---|
| Datagrams in the last five slots | 88,000 | 76,000 |
| Bare acknowledgements | 30,000 | 18,300 |
| Datagrams given up on, though none was lost | 2,059 | 260 |
| CPU a duty, ms | 20.1 | 19.4 |

The price is that more first losses are repaired 500 ms later. With 24 operators on real packets, 0.2% of them lost, for 48 slots:

| Seeds 9745 to 9750 | 3 s | 2 s |
|---|---|---|
| Stressed p99, ms | 530, 658, 616, 642, 621, 885 | 523, 648, 589, 605, 626, 856 |
| Possible duties missed, beside a liar | 68, 22, 32, 21, 63, 37 | 39, 64, 33, 12, 81, 82 |

No eligible duty was missed. The second row is worse in its sum, and moves both ways by more than that; we did not trace it.

What is left in the links is one `sendmmsg`, one waking and two `recvmmsg` for nearly each datagram, since an operator seldom has two for the same moment. In a profile of 111 operators, the links took 3.1 of a duty's 15.4 ms, and Go's scheduler 2.1 more. An idle link has no timer, and the kernel probes it once in five minutes.
Not built: no acknowledgements for a duty's last frames, which would hide a broken route and lose partials; and skipping the empty `recvmmsg`, worth about 0.3%.

## Limits

- Behind a proxy that acknowledges what it cannot pass on, a broken route is sought only after 4 s. Outside Linux, and on a link that is a tunnel, only the price of a false alarm bounds the searches.
- After many false alarms, a real cut is not sought for up to 4 s, or 16 s if that peer caused them. Eight liars can stage enough of them to use up our allowance.
- A stall of a whole pool still costs three frames for each pair of operators, once.
