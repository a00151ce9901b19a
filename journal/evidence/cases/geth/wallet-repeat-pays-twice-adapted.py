#!/usr/bin/env python3
"""A command's transaction waits under the base fee. Its repeat with --transactions writes the record again, and both
get paid for. In the control the folder's account pays for the repeat. Needs geth in $REAL_NODES."""
from lib import *


def test(w):
    w.found(run=False, epoch=16)
    g = Geth(w)
    payer = g.deploy()
    first = w.head() + 1
    g.outbid("bar", "dave", *GUARDIAN).kill(signal.SIGINT).wait()
    c = w.pool("bar", "dave", *GUARDIAN, *([] if CONTROL else ["--transactions", "calls.json"])).wait()
    say("the repeat:", c)
    if c.code == "needs_wallet":
        w.wallet("calls.json")
    g.hold(1)
    w.blocks(3)
    say([(e["summary"], e.get("void")) for e in w.pool("log").ok()["entries"]])
    paid = w.nonce(payer) - 2 + w.nonce(WALLET)
    records = len(w.pool("log").ok()["entries"])
    say("transactions paid for:", paid, "with records:", records)
    sent = [t for n in range(first, w.head() + 1) for t in w.rpc("eth_getBlockByNumber", hex(n), True)["transactions"]]
    cancels = [t for t in sent if t["from"] == t["to"] == payer.lower() and (t["input"], t["value"]) == ("0x", "0x0")]
    say("of them, empty transfers of the payer to itself:", len(cancels))
    return records != 1 or paid - len(cancels) != 1 or len(cancels) > (0 if CONTROL else 1)


main(test)
