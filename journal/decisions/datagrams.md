# Lost packets

**2027-01-05 · commit accb166 · holds**

**Result:** Short frames go by UDP, under keys from the link's TLS. A frame is sent once on a clean network, and two or three times after a loss.
A loss of 3% no longer raises lossy.yaml's stressed p99, and with no loss the CPU is the same as over TCP.

## The problem

A duty is a chain of three short frames between members: PREPARE, COMMIT and the partial. A link carries a few of those in a slot, and is otherwise idle.
So no later packet shows TCP that one is missing, and TCP waits for its timer. With one member of four faulty, the duty needs every frame of the other three.
[On real packets](real-packets.md), a loss of 3% multiplied lossy.yaml's stressed p99 by 1.64 to 1.79. The aim is 1.15, which leaves about 90 ms.

A round trip there takes up to 200 ms. So **no repair on request can meet the aim**, however quick its timer. A second copy must already be on its way.

## The options

All four were built and run. The trial of QUIC, with quic-go v0.66.0, is commit `36f79f6`, and `bab8a3e` removes it.

| Option | What it is |
|---|---|
| TCP | the links of `76e97cd` |
| a QUIC stream | each link is one stream of a QUIC connection, and QUIC repairs the losses |
| QUIC's datagrams | that stream, and each frame of up to 1,100 bytes as two QUIC datagrams instead, with no repair |
| **our datagrams** | the link stays on TCP. Frames of up to 4,640 bytes go by UDP, with copies only after a loss, and TCP repairs what is left |

The first series is lossy.yaml at full length on seed 1, with keys from a dealer, before blocks were mended. Each option's three runs shared one machine of 8 cores.

| Stressed p99, ms | No loss | 1% | 3% | Packets that the lab delivered late | Largest operator, MiB |
|---|---|---|---|---|---|
| TCP | 667 | 902 | 1,164 | 0.4 to 1% | 60 to 61 |
| a QUIC stream | 855 | 859 | 1,097 | 5 to 9% | 73 to 74 |
| QUIC's datagrams | 770 | 2,780 | missed | 4 to 6% | 72 to 74 |
| our datagrams | 638 | 827 | 833 | 2 to 13% | 60 |
| our datagrams, **one run at a time** | 617 | | 621 | 0.2 and 1.6% | 61 to 62 |

**Three runs at once were too many.** Their bursts overlapped, and the lab's router fell behind, so each of the first four rows is too high by an unknown amount.
The last row shows how much that can be. We did not repeat QUIC's runs one at a time, because CPU and memory had decided the matter.

QUIC's datagrams did worst: 24 and 61 stressed duties were missed, against 1 to 8 with the other options. We did not trace that.
Two causes are likely. quic-go may pack both copies into one packet, and it has no call to prevent that. And its datagrams wait in the congestion window of a block on the same connection.
A better use of QUIC would need our own copies, acknowledgements and repairs, and TCP for where UDP is blocked. That is nearly all of our own package.

## CPU and memory

A calm network of 60 operators with 4,000 validators, for 12 slots of 3 s. The runs took turns on one quiet machine, two of each.

| | CPU a duty, ms | Against TCP in the same build | Largest operator, MiB |
|---|---|---|---|
| TCP at `76e97cd` | 5.4, 5.4 | | 33, 34 |
| a QUIC stream | 8.8, 9.1 | 1.66 | 45, 44 |
| QUIC's datagrams, each sent twice | 8.7, 8.6 | 1.60 | 45, 46 |
| a later build, with UDP switched off | 6.6, 6.6 | | 36, 36 |
| **that build, with our datagrams** | 6.7, 6.5 | 1.00 | 36, 36 |
| the same, with acknowledgements that wait 100 to 300 ms | 7.1, 6.6 | 1.04 | 36, 35 |

The trial was unfair to QUIC in one way: the link's own TLS still ran inside the stream. For QUIC's datagrams that is no excuse, since they bypass it.

With 510 links in one process (`BenchmarkOperator`, with UDP switched on), the flows add 1.0 to 1.7 MiB: 24.1 to 24.4 against 22.8 to 23.1 once all are linked.
A single echo costs more by datagram, 59 µs against 45, since it passes through three goroutines. A whole operator wins that back, because `sendmmsg` sends a burst in one call.
Copies are not free. In lossy.yaml, 3% loss doubles the packets and adds a fifth to the operators' CPU: 188 s against 157.

## The choice

[The package's comment](../../internal/base/datagram/doc.go) has the rules, and [formats.md](../../docs/formats.md) has the bytes. These are the reasons.

- **Copies follow the losses of the whole process.** In a pool of 600, one link carries a few datagrams a minute, and could never learn its own loss in time.
  One loss among the last 2,000 datagrams makes two copies, and 24 make three. By calculation, two copies at 3% would still lose one of a stressed duty's dozen frames in 1% of duties, which is the p99 itself.
- **The stream is the only repair.** So a flow has no retransmission, no congestion control beyond 32 KiB in flight, and no handshake. Blocked UDP is only a long loss, and needs no code of its own.
- **Acknowledgements wait 50 to 100 ms**, so that most travel with the next vote.
- **We send only to the IP address at the other end of the stream.** TCP has proved that address, so the flow needs no challenge to be safe from amplification. Only the port is learnt, and that is all that a NAT changes.
- **Only a caller whose address is translated sends keep-alives**, every 15 to 20 s. It knows, because each datagram says where it was sent to.
- **ChaCha20-Poly1305**, since its state is the key alone. AES-GCM keeps tables for each of a thousand keys.
- **Frames keep no order.** The simulation has always given each frame a delay of its own, and repeats up to 30% of them, so the engine was ready.
  The key manager's and the log keeper's frames were read for this: each stands alone, or is asked for again.
- **Relayed links use no datagrams.** A forwarder for relays was written, and dropped before its first commit: a relayed link already sends its short writes over two relays.

## What it gives

lossy.yaml exits 0 at `accb166`, with a stressed p99 of 618 and 623 ms on seeds 1 and 2.

`TestALostPacketCostsNoRetransmissionTimeout` is the short form, on real packets with one operator behind NAT. With UDP switched off it printed "189 of 2550 partials took 240 ms or more", and with UDP 0, twice.

The lab's faults needed no change. Without real packets they fall on frames, above the links. With real packets they fall on IP packets, below them. `TestNoDatagramSlipsPastAFault` holds them to that.

A stranger sent 490,000 junk datagrams a second for 16 s, at an operator that was pinned to one core and that every duty needed. All duties landed, the slowest in 135 ms, after two repairs.

## Wrong guesses

- **That datagrams would save CPU.** They cost what TCP did. In two profiles side by side, sending fell from 11.1% to 9.8%, and receiving from 7.6% to 7.2%. Acknowledgements and their wake-ups took the gain.
- **That they cost a fifth more.** Our first build took 6.7 and 6.4 ms a duty against TCP's 5.4, and we went looking for wake-ups. The same build with UDP switched off took as much. So the rise came from other work that the build held. We did not find out which.
- **That lazier acknowledgements would pay.** They saved nothing.
- **That the short form could be dense and near.** With 640 validators and round trips of 40 ms, TCP alone had only 0.65% of partials over 200 ms. With 64 validators it had 0.86%, under the test's limit of 1%. The test now has round trips of 160 ms.

## What is left

- **The first loss on a clean network costs a repair**: 1.25 round trips and 140 ms, which is about what TCP's timer costs. So does each link's first frame after UDP becomes blocked.
- The lab's losses are independent. Copies are 5 ms apart, so a longer burst takes them all.
- A frame of over 4,640 bytes still waits for TCP. That is the partials of more than some 20 validators of one committee in one slot. So does whatever exceeds 64 frames or 32 KiB in flight.
- Two peers that report losses, truly or not, make us send three copies to everybody ([one no longer can](../bugs/C21.md)). That costs the fifth of CPU above, and no more.
- A firewall that tracks UDP, but translates no address, gets no keep-alives. After an idle time, a peer's first frame may then need a repair. Opening the port for UDP cures that.
- A caller whose UDP leaves from another IP address than its TCP stays on the stream.
