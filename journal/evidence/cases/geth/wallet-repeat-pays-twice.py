#!/usr/bin/env python3
"""A command's transaction waits under the base fee. Its repeat with --transactions writes the record again, and both
get paid for. In the control the folder's account pays for the repeat. Needs geth in $REAL_NODES."""
from lib import *


def test(w):
    w.found(run=False, epoch=16)
    g = Geth(w)
    payer = g.deploy()
    g.outbid("bar", "dave", *GUARDIAN).kill(signal.SIGINT).wait()
    c = w.pool("bar", "dave", *GUARDIAN, *([] if CONTROL else ["--transactions", "calls.json"])).wait()
    say("the repeat:", c)
    if c.code == "needs_wallet":
        w.wallet("calls.json")
    g.hold(1)
    w.blocks(3)
    say([(e["summary"], e.get("void")) for e in w.pool("log").ok()["entries"]])
    paid = w.nonce(payer) - 2 + w.nonce(WALLET)
    say("transactions paid for:", paid)
    return paid > 1


main(test)
