# One dialler, and a pace that the path sets

**2027-01-10 · holds**

**Result:** Behind a pipe of 1 Mbit/s, 3,000 links come up in 102 s, where they did not in 270. When 104 operators restart on five cores, every possible duty lands from the next slot on.

This replaces the window of [redials](redials.md) and the pacer of [links-in-order](links-in-order.md). [standing-links](standing-links.md) has the two designs that would have needed fewer or cheaper links.

## The problem

400,000 validators on 2,000 operators were tried on 24 machines, and never reached a duty. After nine minutes 23 operators had all their links. Two machines, each with 100 operators behind one narrow tunnel, fell into a storm of dials.

Every first dial began as soon as our processor had time, and each operator kept 16 redials going. So 2,000 operators could aim 32,000 handshakes at one pipe, whose bytes then went to handshakes that timed out.
Three places decided when to dial: each peer's timer, the pacer and the window. None knew what the others did, and none looked at the network.

## The options

`bench/pipe.sh` puts 30 operators behind a pipe and 100 before it, with 90 ms and 1% loss. At 1 Mbit/s the roofline for their 3,000 links is 86 s. Each figure is one run, with a time scale of 3 s.

| At 1 Mbit/s | All linked, s | Dials | |
|---|---|---|---|
| 3fefb753 | over 270 | 41,280 | |
| back off on silence | over 270 | 32,987 | |
| only one side dials first | over 270 | 40,253 | |
| deadlines of a minute | 182 | 11,099 | |
| a window of 1, always | 133 | 9,709 | dead peers hold up a live one |
| a window that closes to 1 after a slow answer | 129 | 14,454 | |
| that, and unneeded dials spread over 135 s | 139 | 6,163 | [one-dialler-trial.patch](one-dialler-trial.patch), for 3fefb753. Every start then takes two minutes, on any network |
| **one dialler, with credit** | **104** | **3,975** | |

| At 2 Mbit/s, where each slot needs 7% of the links | Up when first needed | Dials a link |
|---|---|---|
| 3fefb753 | 54% | 7.5 |
| the window that closes | 71% | 4.2 |
| that, and the spread | 97% | 1.2 |
| one dialler, first form | 95.6% | 1.33 |

As landed, with the product's time scale of 2 s:

| | Measured | Target |
|---|---|---|
| 1 Mbit/s: all linked | 102 s, with 1.11 dials a link | 150 s |
| 2 Mbit/s, two new seeds: up when first needed | 99.9% and 100% | 95% |
| the same: dials a link | 1.17 and 1.18 | 1.5 |

## The design

A peer says only that it lacks a link. The dialler holds one queue, in the order of need.

- **A dial is due** 16 to 28 s before a duty needs its peer, or once a frame waits. The lead is drawn, which spreads a slot's dials and keeps the two ends from crossing. A first dial that is due waits for nothing but our processor.
- **Any other dial takes credit.** Time gives one for each peer in four minutes. A handshake that takes no longer than its distance explains gives two, so the pace doubles with each round trip of handshakes, as TCP's does. A slow one gives none. Nor does a quick one give much while we wait for a processor.
- **Redials** keep their window of 16, since a dead peer costs two small packets. After a handshake has crawled it is 2, and only for those that are due.
- An operator with up to 16 peers dials all at once.

Stalling peers can hold the pace at what time gives, but not under it, and they hold up no first dial that is due.

**Views and clocks** need no deadline of their own. Both are judged for each committee, and a plan that waits for them is written when they come. That is over a slot before the duty, whose list is known an epoch ahead.
In virtual time, 22 operators restart in slot 29 and earn no credit. Half of their links are lacking as the next epoch begins, and every duty from slot 30 on lands.
A request for reports goes to every member of a validator with no plan, so it must not count as a waiting frame: it would make every dial due as an epoch begins.

**Forwarders.** A starting operator takes itself for hidden until two peers have called. Those calls now come later, so for 4 s it opens lines only for a dial that is due and gets no answer. With no callers it tests its port after 2 s.

## What else grew with the pool

One operator with four seats started in a pool of 1,000, on one thread:

| | ms | Now |
|---|---|---|
| the founders' signatures | 85, from an earlier profile | none once it holds a share. The pool's id covers them, and the vault has that id. So no verdict had to be stored |
| reading the definition's text | 42, twice | once |
| hashing it, folding it and ranking the forwarders | 22 | the same |
| lines to the first forwarders, with up to 16 peers | 27 handshakes, by the code | the same. To wait for the test of the port was tried, and made one behind NAT reachable 4 s later |

So **a start still takes about 0.06 ms for each founder**, or 0.13 s among 2,000. It must learn who they are. Only a stored, indexed directory that is read on demand would end that.

## What it costs

- On a busy machine the last links of a start can take two minutes, or four behind NAT. Meanwhile the operator tells its peers that they cannot count on it, so `--can-stop` says no.
- A twin is noticed at its first links, and those come in the order of need.
- An operator whose peers are all over 370 ms away earns no credit.

## Wrong guesses

- That a window would do. With one handshake for each of 130 operators, a pipe of 1 Mbit/s is still asked for 2.5.
- That only due redials should have the window. Among 200 dead peers, one that had been silent for a moment then waited for minutes.
- That the test of the port could simply wait 4 to 8 s. An operator behind NAT with two callers in its own house then had no lines for up to 18 s.
- That the first credit could be spent at once. It went to 130 links that nobody needed, just when the first slot's 210 had the pipe.

## tenfold.yaml, cut to five cores

`bench/tenfold.sh 104` has each core's share of the operators and duties of 667 on 32 cores, but a quarter of their links. Other work shared the machine. All three runs exited 0.

| Seed, and restart | Possible duties landed | Stressed p99, ms | Attestations of the slot after the restart |
|---|---|---|---|
| 11, in slot 20 of 32 | all 9,009 | 776 | 325 of 325 |
| 12, in slot 29 of 40 | all 11,590 | 674 | 322 of 324 |
| 13, in slot 20 of 32, with the later fixes | all 8,954 | **1,191**, over the target of 1,000 | 325 of 325 |

In the third run, these slots had a p99 over 900 ms: slot 26: 1808; slot 27: 1169; slot 28: 1016; slot 29: 954; slot 30: 1049. The slot after the restart had 740. We did not trace it. All operators test their ports in just those slots, but so they did in the first run, whose worst there was 615. Other users of the machine may be the cause.

At 3fefb753, 667 operators on 32 cores landed 99.73%, with 2,179 ms and 3% of that slot. That size was not run with this dialler, and these runs have no control.

## NAT, and a region's return

`scenarios/bench/nat-returns.yaml` has 42 operators, a third of them behind NAT. Four runs shared five cores.

| Attestations landed, of 1,176 | Seed 31 | Seed 32 |
|---|---|---|
| 3fefb753 | 1,100 | 1,121 |
| now | 1,098 | 1,121 |

Every possible duty landed in each. The two that differ are of the slot after the region's return, 1.2 s after it. Four operators said that they had started in that slot, and none did at 3fefb753. We did not find out whether the machine or the start was slower.
