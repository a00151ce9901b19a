#!/usr/bin/env python3
"""A pool follows "Share a store" word for word. The second folder's first change is a sale.
The seller must keep its past epochs. --control runs a writing command in the first folder before that."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller")
    first = w.epoch()
    past = lambda **how: totals(whole(w.final_report(first, first + 1, "customer", **how)), "customer")
    say("at first:", before := past())
    w.write("pool/pool.yaml", w.read("pool/pool.yaml") + "\nstore: %s\n" % w.postgres("staking")[0])
    w.second_folder("pool.vault")
    w.pool("resume") if CONTROL else w.pool("status", check=False)
    say("the second folder:", past(folder="second"))
    w.write("sale.csv", "pubkey,customer\n%s,buyer\n" % key)
    w.pool("settings", "apply", "sale.csv", "--yes", folder="second")
    w.pool("resume")
    say("the same epochs after the sale:", after := past())
    if after != before:
        return "the buyer has the seller's epochs; the first folder's file still names the seller: %s" % ("seller" in w.read("pool/customers.cbor"))


main(test)
