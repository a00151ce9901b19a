#!/usr/bin/env python3
"""In a pool with a delay of 30 s, `pool withdrawal-address` is ended with Ctrl-C once its mandate has a block, and is repeated.
While the repeat waits out the delay, a reorg drops that mandate. The repeat must fail, or leave the address listed or waiting.
--control has no reorg."""
from lib import *


def check(w):
    w.found(4)
    must(w.pool("delay", "30s", guardian=True))
    order = "withdrawal-address", (address := "0x" + "33" * 20)
    w.pool(*order, guardian=True, meddle=at_block(w, 1, lambda p: send(p, signal.SIGINT)))
    result = show(w.pool(*order, guardian=True, meddle=lambda *_: (time.sleep(6), CONTROL or print("reorg:", w.ledger(reorg=100, drop=True)))))
    terms = must(w.pool("withdrawal-address"))
    print("addresses:", terms["withdrawal_addresses"], "waiting:", terms["waiting"])
    return result["code"] == 0 and address not in json.dumps(terms)


script(check, slot=1, slots_per_epoch=6, reorgs=True)
