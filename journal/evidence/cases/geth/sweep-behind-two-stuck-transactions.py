#!/usr/bin/env python3
"""A rising base fee leaves two transactions of an interrupted command waiting. `pool payer --send-to` then cannot empty
the account. In the control one transaction waits. Needs geth in $REAL_NODES."""
from lib import *


def test(w):
    w.found(run=False, epoch=4)
    g = Geth(w)
    g.target = 1
    payer, safe = w.pool("payer").wait().doc["account"], "0x" + "77" * 20
    g.fund(payer, 10**18)
    g.hold(1)
    slow = Mempool(w)  # holds the offers while the base fee passes them
    deploy = w.pool("deploy", "--execution", slow.url)
    until(lambda: len(slow.waiting) == 2, "the offers")
    deploy.kill(signal.SIGINT).wait()
    g.hold(4)
    slow.waiting = slow.waiting[:1 if CONTROL else 2]
    slow.release()
    w.blocks(2)
    say("at a base fee of", g.base_fee(), "gwei, geth holds (nonce, tip, cap):", g.waiting(payer))
    for _ in range(2):
        say(w.pool("payer", "--send-to", safe, "--yes").wait())
        if w.balance(safe):
            return False
    say("the payer still has", w.balance(payer) / 1e18, "ETH")
    return True


main(test)
