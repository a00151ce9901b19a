#!/usr/bin/env python3
"""One file sells a validator, with the buyer's fee recipient. The buyer's name has a typing error, which is later corrected from the
sale's epoch on. The payouts of the epochs before the sale must be as they were. --control: the name is not corrected."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    first = w.epoch()
    w.await_epoch(first + 4)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyr,%s\n" % (key, BUYERS))
    sale = w.epoch() + 8
    w.pool("settings", "apply", "sale.csv", "--yes", "--from-epoch", sale, *GUARDIAN)
    payouts = lambda file: w.final_report(first, sale - 1, "customer", "--payouts", file, "--pool-fee", 0, "--operator-fee", 0)
    if not any(int(p["own_recipient_gwei"]) for p in whole(payouts("before.csv"))["payouts"]["rows"]):
        raise SetupFailed("no block has paid the seller")
    if not CONTROL:
        w.write("name.csv", "pubkey,customer\n%s,buyer\n" % key)
        w.pool("settings", "apply", "name.csv", "--yes", "--customers-from", sale)
    say("the sale is in epoch %d; the customers before it:" % sale, list(totals(after := payouts("after.csv"), "customer")))
    return after.get("error", {}).get("message")


main(test)
