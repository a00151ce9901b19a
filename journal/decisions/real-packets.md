# Real packets in the lab

**2027-01-05 · commit 4a182c3 · holds**

**Result:** The devnet puts loss, thin uplinks and NAT on real IP packets, and delivers what a scenario asks for.
On them the product lands no block of `home.yaml`, and 3% loss raises the stressed p99 by three quarters. That was before any cure: [datagrams](datagrams.md), [bulk](bulk.md) and [relays](relays.md) have the cures.

## The problem

The devnet delayed whole frames inside the receiver. Its links had no window, no loss and no bandwidth, and every operator could reach every other.
So the lab could not show what a real network does to large blocks, to the tail of the latency, or to operators at home. No cure could be measured.

The scenario format asks for IP packets of at most 1,500 bytes under the kernel's own TCP and UDP, with each operator in a network namespace of its own.
The kernel that we work on has namespaces, veth and TUN, but no netem.

## The options

Only the last one was built. The others were weighed on paper, so they have no numbers.

| Option | Against it |
|---|---|
| A model of TCP's window and loss in the seam | It would measure our model. It cannot judge a cure that uses UDP, or that changes a socket's options |
| veth and a bridge, with netem, tbf and nftables | No netem here. Named namespaces and rules outlive a SIGKILL. Each event of a scenario needs a command, run on time |
| The same, with vde's `wirefilter` for the delay | Two more processes for each operator. One delay for a host's whole link, where `rtt_ms` has one for each pair of regions |
| **One TUN device in each namespace, and a router in the launcher** | Each packet passes through a Go process, which a busy machine can make late. NAT is our own code, and not the kernel's |

The router needs no program but ours. It reads the same timetable as the seams, so `isolate`, `partition` and `slow` fall on every packet, whatever transport or relay a cure will use.
Its namespaces have no names and end with their last process, so there is no clean-up that could be missed. To keep its weakness in sight, each run counts the packets that came over 10 ms late.

## Smaller choices

- **The beacon node** is behind a TCP relay on each namespace's loopback. Blocks of 3 MB then stay out of the router, and the operator's settings stay as they were.
- **`sent_ms`** could have travelled in a trailer on each frame. That would change the bytes whose cost we measure. So senders note their partials, and the notes are matched after the run.
- **NAT** is the strictest common kind: a new port for each flow, open only to the address and port that were called. A cure that passes needs no luck with punching holes.
- **A move alone needs no namespace.** The operator gets a new port on loopback, and the old one refuses calls. With real packets it gets a new IP address, and the old one is silent.
- **The set-up** used to wait for every link. Two operators behind NAT never link today, so it now starts without such links after 15 s. Otherwise there would be no record to judge.

Where the format is open, we read it so:

- Loss "between regions" spares two operators of one region. A scenario with only one region loses packets on every path, or the key would do nothing.
- An uplink queues for at most 100 ms, and counts whole IP packets.
- The pool is no operator. Nothing delays its packets, but it cannot get through NAT.
- The "other faults" of which two operators must be free are the events that count as faulty or Byzantine.

## Is the lab true?

`go test ./e2e/ -run TestPackets -v`, through the kernel's sockets, while other work kept all 32 cores busy:

| Asked for | Measured |
|---|---|
| round trips of 10, 30 and 200 ms | medians of 11.6, 31.6 and 201.5 ms; with no delay, 0.02 to 0.05 ms |
| 3% loss | 313 and 298 of 10,000 datagrams, one figure for each way; 0 inside a region |
| an uplink of 10 Mbit/s | three receivers of UDP got 10.00 Mbit/s together; TCP carried 9.50 Mbit/s, in packets of at most 1,500 bytes |
| NAT | no call got in by TCP or UDP, from an operator, the pool or another NAT; answers did |

Five bugs were planted together, to see the tests fail: half the loss, twice the delay, an uplink 14% too fast, a NAT that admits anybody at an open port, and an `isolate` that ignores the receiver. Each failed its test.

What the lab still assumes: losses are independent, where real ones come in bursts. Nothing limits a downlink, and nothing reorders. There is no IPv6.
TCP uses the machine's congestion control, which was BBR for all figures here. Most Linux machines use CUBIC, which a loss slows more.

## Before any cure

**`home.yaml`, `lossy.yaml` and `far.yaml` all exited 1 then, on every seed tried.** [They pass now](../evidence/real-networks.md). No run had a finding other than liveness.

Each scenario ran at its full size, on seeds 1, 2 and 3. `home.yaml` had `--keys dealer`. The builds were e58824d and, for seed 3 and `far.yaml`'s seed 2, 4a182c3.

| Scenario | Exits | Eligible duties landed, % | Eligible proposals landed | Stressed p99, ms |
|---|---|---|---|---|
| `home.yaml` | 1, 1, 1 | 80.63, 79.82, 80.89 | 0 of 59, 0 of 62, 0 of 57 | missed |
| the same without `nat`, seed 1 | 1 | 97.00 | 0 of 59 | missed |
| `lossy.yaml` | 1, 1, 1 | 99.93, 99.92, 99.96 | 55 of 60, 55 of 61, 58 of 61 | 1,050, 1,116, 1,108 |
| the same with no loss | 0, 1, 0 | 100, 99.96, 100 | 60 of 60, 58 of 61, 61 of 61 | 642, 623, 625 |
| `far.yaml`, which has no real packets | 1, 1, 1 | 92.69, 92.08, 90.32 | 64 of 64 each | missed |

- **With keys from a DKG, which is the default, `home.yaml` exits 2** (seed 1). The pool cannot call operators behind NAT, so it reached only 8 of its 13 witnesses.
- No block of `home.yaml` lands. One copy of its 2.9 MB takes 1.2 s of a 20 Mbit/s uplink, after a build of 1.1 s.
- NAT costs `home.yaml` 16 points more. Among the misses is a committee of four with two members behind NAT and nobody faulty.
- A loss of 3% multiplies the stressed p99 by 1.64, 1.79 and 1.77. The aim is 1.15. But what fails `lossy.yaml` is its proposals, of only 128 KiB.
- With no loss, seed 2 still missed three proposals. The Byzantine operator sat in each of those committees.
- `far.yaml` is worse than the 95.9% that an earlier build had. [Split heads](split-heads.md) has the cause and its fix.

The machine was shared with other work, and four runs went at once. The load average was several hundred during seed 1, and 18 to 55 during seed 3.
In seed 3, 0.2 to 0.6% of the packets came late. The earlier seeds had up to 9%, but their counts include the set-up. The seeds agree all the same.
