# M1852: a stuck fallback outranks a node that refuses only its event stream

**Status.** Fixed.

**Found by.** An outside tester, as what the fix of [M1844](M1844.md) leaves. Case: stuck-fallback-outranks-a-node-with-no-events.

**How it showed.** The first node's proxy refuses the event stream, and the fallback has an old head. Beside a dead member, 48 of 48 attestations are missed, and none with no fallback.

**Cause.** The stream is a node's health check, so each refusal ranks the node last, under one that is known to be stuck.

**Fix.** A node that fails some requests, and has said in this slot or the last that it is in sync, goes by its head, as a stuck one does. It loses a tie, and a healthy node still goes before both.
An earlier trial asked for a recent head in place of a recent answer. That gives the stuck fallback its place back after four empty slots.

**Cost.** A node that has just died stays ahead of a stuck fallback for up to two slots. Each question then waits 250 ms for it, at most.

**Tests.** `TestAStuckSpareDoesNotOutrankANodeThatRefusesOnlyItsEvents`. With whole operators, `TestAStuckFallbackCostsNothingBesideAFirstNodeThatRefusesItsEvents` landed 0 of 34 duties before, and lands all.
