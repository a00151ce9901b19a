#!/usr/bin/env python3
"""A delegation waits under the base fee. The owner interrupts it, and runs `pool revoke --all`. That succeeds, and the
key gets its powers when gas gets cheaper. In the control the delegation lands first. Needs geth in $REAL_NODES."""
from lib import *


def test(w):
    w.found(run=False, epoch=16)
    g = Geth(w)
    payer = g.deploy()
    c = g.outbid("delegate", "--validators", 5, "--exits", 5000, "--for", "100h", "--withdrawal-address", WITHDRAWAL, *GUARDIAN).kill(signal.SIGINT).wait()
    say("the mistake:", c, c.err)
    if CONTROL:
        g.hold(1)
    c = w.pool("revoke", "--all", *GUARDIAN).wait()
    say("the revocation:", c, "\n" + c.err + "geth holds", g.waiting(payer))
    g.hold(1)
    w.blocks(3)
    w.finality()
    entries = [e["summary"] for e in w.pool("log").ok()["entries"] if not e.get("void")]
    say(entries, w.pool("delegations").wait())
    return c.rc == 0 and bool(entries) and "let the key" in entries[-1]


main(test)
