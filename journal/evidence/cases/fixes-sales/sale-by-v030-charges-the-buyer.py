#!/usr/bin/env python3
"""v0.3.0 sells a validator with its fee recipient, with no flag for any epoch. The pool then upgrades, and never runs v0.3.0 again.
The payouts must charge each customer what its own account got. --control: this release makes the sale."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.bin = OLD
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    w.await_epoch(w.epoch() + 4)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    first = w.epoch() + 1
    if CONTROL:
        w.bin = BIN
    say(w.run("splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", *GUARDIAN).stdout)
    w.bin, last = BIN, first + 8
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("epochs %d to %d\n%s" % (first, last, w.read("payouts.csv")))
    blocks = w.lab("books", [first, last])["proposals"]
    got = {name: sum(int(p["wei"]) // 10**9 for p in blocks if p["fee_recipient"] == account) for name, account in (("seller", SELLERS), ("buyer", BUYERS))}
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if not got["seller"]:
        raise SetupFailed("no block has paid the seller")
    if any(own.get(name, 0) != gwei for name, gwei in got.items()):
        return "the accounts got %s, and the payouts charge %s" % (got, own)


main(test)
