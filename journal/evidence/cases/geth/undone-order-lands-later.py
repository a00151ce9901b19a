#!/usr/bin/env python3
"""A policy with a mistyped fee recipient waits under the base fee. The owner interrupts it, and orders the right address
again. That succeeds, and the wrong one takes effect when gas gets cheaper. In the control the first transaction lands
before the second command. Needs geth in $REAL_NODES."""
from lib import *

WRONG = "0x" + "66" * 20


def test(w):
    w.found(run=False, epoch=64)  # so that gas can rise and fall while the policy is still timely
    g = Geth(w)
    payer = g.deploy()
    say("the mistake:", g.outbid("policy", "--fee-recipient", WRONG, *GUARDIAN).kill(signal.SIGINT).wait())
    if CONTROL:
        g.hold(1)
    c = w.pool("policy", "--fee-recipient", FEES, *GUARDIAN).wait()
    say("the correction:", c, "\n" + c.err + "geth holds", g.waiting(payer))
    g.hold(1)
    w.blocks(3)
    say([(e["summary"], e.get("void")) for e in w.pool("log").ok()["entries"]])
    w.finality()
    shown = w.pool("policy").ok()["pool"]
    say("the policy:", shown)
    return c.rc == 0 and shown[-1]["fee_recipient"] == WRONG


main(test)
