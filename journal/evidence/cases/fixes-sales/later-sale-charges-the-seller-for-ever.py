#!/usr/bin/env python3
"""A file sells a validator from a later epoch, by --customers-from, and names the buyer's fee recipient, which begins before that.
In a span after the sale, the buyer must be charged what its account gets, and the seller nothing.
--control: no --customers-from."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    sold = w.epoch() + 14
    r = w.run("splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", *GUARDIAN, *([] if CONTROL else ["--customers-from", sold]))
    say(r.stdout, r.stderr)
    first, last = sold + 3, sold + 8
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("epochs %d to %d\n%s" % (first, last, w.read("payouts.csv")))
    blocks = w.lab("books", [first, last])["proposals"]
    got = {name: sum(int(p["wei"]) // 10**9 for p in blocks if p["fee_recipient"] == account) for name, account in (("seller", SELLERS), ("buyer", BUYERS))}
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if not got["buyer"]:
        raise SetupFailed("no block has paid the buyer")
    if any(own.get(name, 0) != gwei for name, gwei in got.items()):
        return "the accounts got %s, and the payouts charge %s" % (got, own)


main(test)
