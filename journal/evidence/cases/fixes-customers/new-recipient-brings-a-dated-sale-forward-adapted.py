#!/usr/bin/env python3
"""A validator is sold from a later epoch, by --customers-from. The seller then takes another fee recipient for its remaining time.
It must be paid until the sale. --control: it keeps its recipient."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", "0x" + "55" * 20)
    sold = w.epoch() + 1000
    w.write("sale.csv", "pubkey,customer\n%s,buyer\n" % key)
    w.pool("settings", "apply", "sale.csv", "--yes", "--customers-from", sold)
    if not CONTROL:
        w.write("fees.csv", "pubkey,fee_recipient\n%s,0x%s\n" % (key, "56" * 20))
        say(w.run("splitkey", "pool", "settings", "apply", "fees.csv", "--dir", "pool", "--yes", "--customers-from", sold, *GUARDIAN).stdout)
    first = w.epoch() + 4
    report = whole(w.final_report(first, first + 1, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    due = {p["name"]: int(p["payout_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if "buyer" in due:
        return "the sale is in epoch %d, but epochs %d to %d pay %s" % (sold, first, first + 1, due)


main(test)
