#!/usr/bin/env python3
"""A customer's fee recipient is ordered for the whole pool by mistake. The owner repeats the command with the forgotten key,
and then gives the pool its own account back. --control: those two steps in the other order."""
from lib import *

ACME = "0x" + "77" * 20


def test(w):
    w.found(slots=3)
    [key] = w.create(1, "--customer", "acme")
    w.pool("policy", "--fee-recipient", ACME, *GUARDIAN)
    steps = [[key, "--fee-recipient", ACME], ["--fee-recipient", FEES]]
    for step in steps[::-1] if CONTROL else steps:
        say(w.run("splitkey", "pool", "policy", *step, "--dir", "pool", *GUARDIAN).stdout)
    first = w.epoch() + 6
    last = first + 3
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0,
                                  "--customers-account", ACME))
    say(w.read("payouts.csv"))
    got = sum(int(p["wei"]) // 10**9 for p in w.lab("books", [first, last])["proposals"] if p["fee_recipient"] == ACME)
    if not got:
        raise SetupFailed("no block")
    [own] = [int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"] if p["name"] == "acme"]
    if own != got:
        return "acme's account has got %d gwei, and %d come off its payout" % (got, own)


main(test)
