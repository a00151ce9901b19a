# M2: One lying relay keeps two honest operators behind NAT from linking

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** 0 of 27 duties landed, with three honest relays up. Breaks P4, and P64 of [the promises](../evidence/promises.md).

**Cause.** The relay repeated the caller's knock in tunnels of its own. The repeats waited in the same room as the real caller, and evicted it. All tunnels counted as one host there. The same worked at an open port from a few addresses, and against a pool's call.

**Fix.** A knock is *doubtful* unless it comes through a tunnel that its own key has opened, or is stamped for the way that it has come and for about this minute, and comes for the first time. The stamp is half of the nonce, so the signature covers it.
Doubtful callers and the others are each sure of half a room. A room is fair to each key that opens tunnels, as it is to each host.
To refuse every knock in another key's tunnel would have been simpler. But an operator visits a witness with the reader key, through a tunnel of its own.

**Cost.** A knock's nonce has 64 random bits, where it had 128. It only guards the answer, and TLS authenticates the link. Up to 4 KiB of stamps are kept for each key.
Earlier builds take the stamp for a nonce, and link as before. Their own knocks have no stamp, and nor has a caller's whose clock is a minute or two off. Those could still be crowded out at an open port by a relay with several addresses, until [C23](C23.md).

**Tests.** `TestOneRelayCannotKeepHonestOperatorsFromLinking` (`internal/lab/virtual`), `TestRepeatedKnocksEvictNoRealCaller`, `TestWhichKnocksAreDoubted` (`internal/base/p2p`).

**Attacked.** By running: a caller with no good stamp still links (`TestACallerWithNoGoodStampLinks`), so a wrong clock locks nobody out. Repeats do crowd it out: [C23](C23.md). By reading: a clock that is put back only makes knocks doubtful. `relay`, `tunnel`, `p2p`, `datagram` and `invitation` passed once under the race detector.
