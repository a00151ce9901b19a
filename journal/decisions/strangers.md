# Strangers at the ports

**2027-01-04 · commit 164d60c · holds**

**Result:** Each side of a link proves its key before TLS begins. Under a stranger's flood, the longest wait of a frame on an existing link fell from 635-767 ms to 13-21 ms, at thirty times as many calls. A link costs about a fifth more CPU to set up.

**Problem.** A caller named a peer's id in the clear, and we ran TLS with it on that word alone. [The limits](links.md#what-a-stranger-can-cost-us) were kept for each peer, so a stranger who named all 510 had 510 allowances.
We reproduced four attacks at `e5fd1f4`, none of which needs a key:

| The stranger | What happened |
|---|---|
| offers an RSA-8192 certificate and a junk signature | Go's TLS verifies the signature before we look at the key. Frames on existing links waited 276-324 ms at the median |
| calls 20 times in a peer's name | all 8 handshakes that the peer may ask for from a new host were gone |
| opens idle connections from many addresses | every host had one connection, so the oldest went. That was a real peer, in the middle of its handshake |
| sits at a peer's old address, says the peer's hello, and falls silent | our dial held the peer's one turn, and the real peer's calls were refused for 10.4 s |

All four have one cause: a caller that had proved nothing was given work, an allowance, a place or a turn.

## The choice

Three Ed25519 signatures come before TLS ([the bytes](../../docs/formats.md)). They add no round trip.

1. The caller's first bytes carry its *knock*: a signature on its hello, for our key. A good knock moves the connection from among the strangers to a room of that peer's own, or to the pools' room.
2. Our *answer* signs the caller's nonce. Only then does a dialler give away the peer's turn.
3. The caller's *confirmation* signs our nonce. Only then does a callee use the peer's allowance or turn, or begin TLS.

Every TLS handshake is pinned to the proven key, on both sides, and the pin is checked before any signature.
The allowances by host are gone: two for each peer, and three kinds for pools. So is the idea of a peer's home address.

Anybody can sign a knock with a key of their own, as a pool. To refuse such a key took a reading of every pool definition. The keys are now remembered until the folder changes, and for a second at most.

## Numbers

`go test ./internal/base/p2p -run - -bench Stranger -benchtime 1x`: an operator on one thread with 510 links echoes small frames for 10 s. A stranger with one address calls it on 256 connections at a time.
Before the change, the stranger sent junk RSA certificates. After it, the stranger sends false knocks, which is the costliest thing left. The machine was a shared AMD EPYC, at times heavily loaded.

| | Runs | Calls a second | Median echo, ms | Worst echo, ms |
|---|---|---|---|---|
| before | 3 | 272-341 | 276-324 | 635-767 |
| proofs | 3 | 8,900-10,400 | 16-17 | 37-47 |
| **proofs, and the accept loop yields after each connection** | 6 | 9,700-10,800 | **5** | **13-21** |

During that flood, a real peer's knock was answered within 37-47 ms. The price, in three alternating runs:

| | Before | After |
|---|---|---|
| CPU for one link, µs (`-bench Operator`) | 415-460 | 486-556 |
| peak RSS with 510 links, MiB | 20.7-21.4 | 21.8-22.7 |
| from the start of 510 peers and the operator until all are linked, ms | 373-463 | 416-456 |

## Options that we weighed and did not build

- **Only refuse RSA.** That stops the first attack alone, and leaves a stranger thousands of TLS handshakes.
- **Only a challenge.** A real caller would wait among the strangers for a round trip, where idle connections can push it out.
- **Only a knock, with a time stamp against replay.** An operator with a wrong clock must still link, since the links are how it learns that its clock is wrong.
- **A MAC under a key for each pair**, from X25519. It would be cheaper than a signature check, but would use the identity key in a second algorithm, and pools would need a way of their own.

## What is left

- A flood still takes all the CPU that the operator leaves idle, at about 100 µs a call. We did not limit the rate, since real callers would then wait in the kernel's queue behind the flood. A flood that fills that queue, or the network, needs a firewall.
- An eavesdropper can repeat a knock. That costs us a signature and a second check, and for a pool's knock a reading of the definitions. From many addresses, the eavesdropper can push that peer's calls, or the pools', out of their room. Our own dials are not affected.
- Somebody on the way can pass all three proofs on, and then hold that peer's turn for the 10 s of a handshake. Whoever has a peer's old address, or ours, is on the way until the record is renewed.
- A pool's key now crosses the network in the clear, as an operator's id always did. A pool that we serve has no limit on its handshakes, as it has none on its requests.

## The status port

The status answered to any `Host`, so a web page in the owner's browser could read it by DNS rebinding. Such a request always carries the page's own name.
So the status now answers to IP addresses, `localhost`, the name in `status_listen` and the names in `status_hosts`. A scrape by IP address needs no setting.
A check on loopback alone would have been simpler, but a browser reaches a private network's addresses just as well.

## The log

A stranger can make an operator log, and a full pipe on standard error then blocked whichever goroutine logged next. With a pipe that nobody read, a real `splitkey run` stopped its engine after 639 warnings.
Lines now wait in a buffer of 256 KiB, and the same test passes 4,000. The oldest lines are dropped, since the latest say why a process ended. At exit, the operator waits 2 s at most for the rest.
The price is that a crash or a SIGKILL loses the lines that still wait.
