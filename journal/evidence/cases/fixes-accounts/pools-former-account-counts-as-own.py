#!/usr/bin/env python3
"""A customer's validator is planned with the pool's fee recipient spelt out. Later the pool gets another default account.
The fees still go to the pool, so the payouts must still owe them to the customer. --control leaves the change out."""
from lib import *


def test(w):
    w.found()
    w.create(1, "--customer", "acme", "--fee-recipient", FEES)
    first = w.epoch() + 8
    last = first + 3
    if not CONTROL:
        say(w.run("splitkey", "pool", "policy", "--dir", "pool", "--fee-recipient", "0x" + "33" * 20, "--from-epoch", first, *GUARDIAN).stdout)
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say(w.read("payouts.csv"))
    if {p["fee_recipient"] for p in w.lab("books", [first, last])["proposals"] if p["wei"]} != {FEES}:
        raise SetupFailed("the blocks did not pay the pool's first account")
    earned = w.truth(first, last)[0]["total_gwei"]
    [due] = [int(p["payout_gwei"]) for p in report["payouts"]["rows"] if p["name"] == "acme"]
    if due != earned:
        return "acme earned %d gwei and has got no fees, but is due only %d" % (earned, due)


main(test)
