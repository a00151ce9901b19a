#!/usr/bin/env python3
"""One file of settings sells a validator: it names the buyer, and takes the seller's fee recipient away.
The buyer has no fee recipient, and has got nothing, so nothing may come off its payout. --control: the seller had no fee recipient."""
from lib import *

SELLERS = "0x" + "55" * 20


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", *([] if CONTROL else ["--fee-recipient", SELLERS]))
    first = w.epoch()
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,\n" % key)
    say(w.run("splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", *GUARDIAN).stdout)
    last = w.epoch() + 6
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("epochs %d to %d\n%s" % (first, last, w.read("payouts.csv")))
    got = sum(int(p["wei"]) // 10**9 for p in w.lab("books", [first, last])["proposals"] if p["fee_recipient"] == SELLERS)
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"]}
    if own["buyer"]:
        return "the seller's account got %d gwei, but %d come off the seller's payout, and %d off the buyer's" % (got, own["seller"], own["buyer"])


main(test)
