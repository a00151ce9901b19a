#!/usr/bin/env python3
"""Gas costs 1.2 gwei, and blocks want a tip of 0.012 gwei where the node advises 0.01. With --max-gas-price 2 the
command never gets its tip raised. The control has --max-gas-price 10, and pays under 2 gwei. Needs geth in $REAL_NODES."""
from lib import *


def test(w):
    w.found(run=False, epoch=4)
    g = Geth(w, "--miner.gasprice=12000000", "--gpo.maxprice=10000000")
    g.target = 1.2
    payer = w.pool("payer").wait().doc["account"]
    g.fund(payer, 10**18)
    deploy = w.pool("deploy")
    until(lambda: w.nonce(payer) == 2, "the contracts")
    deploy.kill().wait()
    g.hold(1.2)
    spy, answers = Proxy(w), []  # it only listens
    spy.hook = lambda method, _, forward: method == "eth_sendRawTransaction" and (answers.append(forward()), answers[-1])[1]
    c = w.pool("hot-key", *GUARDIAN, "--max-gas-price", 10 if CONTROL else 2, "--execution", spy.url)
    first = w.head()
    say("geth holds (nonce, tip, cap):", until(lambda: g.waiting(payer), "the offer"))
    until(lambda: w.nonce(payer) > 2 or not c.running(), "the end", 150)
    say("after", w.head() - first, "blocks, at a base fee of", g.base_fee(), "gwei, geth holds", g.waiting(payer))
    say("its answers:", [a.get("error", {}).get("message", "taken") for a in answers])
    if w.nonce(payer) > 2:
        receipts = [w.rpc("eth_getTransactionReceipt", a["result"]) for a in answers if "result" in a]
        say("landed at", [int(r["effectiveGasPrice"], 16) / 1e9 for r in receipts if r], "gwei")
        return False
    say(c.wait())
    return True


main(test)
