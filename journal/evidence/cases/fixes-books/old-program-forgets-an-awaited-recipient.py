#!/usr/bin/env python3
"""A sale's new fee recipient is only drafted. v0.3.0, from SPLITKEY_OLD_BIN, then names the customer of another validator in the same
folder. The seller must still be charged what its account gets. --control: the present program names that customer."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    [other] = w.create(1, deposit=False)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    w.write("other.csv", "pubkey,customer\n%s,acme\n" % other)
    first = w.epoch() + 8
    say(w.pool("settings", "apply", "sale.csv", "--yes", "--from-epoch", first, check=False))
    w.bin = BIN if CONTROL else OLD
    say(w.pool("settings", "apply", "other.csv", "--yes"))
    w.bin, last = BIN, first + 3
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("epochs %d to %d\n%s" % (first, last, w.read("payouts.csv")))
    got = sum(int(p["wei"]) // 10**9 for p in w.lab("books", [first, last])["proposals"] if p["fee_recipient"] == SELLERS)
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if not got or "buyer" not in own:
        raise SetupFailed("no block has paid the seller since the sale")
    if own.get("seller", 0) != got:
        return "the seller's account got %d gwei, and the payouts charge %s" % (got, own)


main(test)
