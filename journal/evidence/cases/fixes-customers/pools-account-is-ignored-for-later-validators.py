#!/usr/bin/env python3
"""Two customers' validators are planned with the pool's first account spelt out, one before the pool's default changes, and one
after. The owner says with --pools-account that the account is the pool's. --control: both are made before the change."""
from lib import *


def test(w):
    w.found(slots=3)
    create = lambda name: w.create(1, "--customer", name, "--fee-recipient", FEES)
    create("acme")
    if CONTROL:
        create("bolt")
    w.pool("policy", "--fee-recipient", "0x" + "33" * 20, *GUARDIAN)
    w.await_epoch(w.epoch() + 3)
    if not CONTROL:
        create("bolt")
    first = w.epoch() + 1
    report = whole(w.final_report(first, first + 5, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0, "--pools-account", FEES))
    say(w.read("payouts.csv"))
    blocks = [p for p in w.lab("books", [first, first + 5])["proposals"] if int(p["wei"])]
    if {(int(p["validator"]), p["fee_recipient"]) for p in blocks} != {(0, FEES), (1, FEES)}:
        raise SetupFailed("not both have paid the pool's first account")
    charged = {p["name"]: p["own_recipient_gwei"] for p in report["payouts"]["rows"] if int(p["own_recipient_gwei"])}
    if charged:
        return "all fees went to the account that was named as the pool's, and the payouts charge %s" % charged


main(test)
