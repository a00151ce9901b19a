#!/usr/bin/env python3
"""A validator is sold with the buyer's fee recipient. The buyer later changes its recipient. A second sale is then entered for a
far epoch, and called off. Nothing is backdated, so the payouts must be as they were. --control: there is no second sale."""
from saleslib import *

SELLERS, BUYERS, NEWER = ("0x" + byte * 20 for byte in ("55", "66", "77"))


def test(w):
    def apply(text, *flags):
        w.write("file.csv", text)
        w.pool("settings", "apply", "file.csv", "--yes", *flags, *GUARDIAN)
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    sale = w.epoch() + 8
    apply("pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS), "--from-epoch", sale)
    w.await_epoch(sale + 1)
    change = w.epoch() + 8
    w.pool("policy", key, "--fee-recipient", NEWER, "--from-epoch", change, *GUARDIAN)
    payouts = lambda file: w.final_report(change, change + 3, "customer", "--payouts", file, "--pool-fee", 0, "--operator-fee", 0)
    if not any(int(p["own_recipient_gwei"]) for p in whole(payouts("before.csv"))["payouts"]["rows"]):
        raise SetupFailed("no block has paid the buyer")
    if not CONTROL:
        apply("pubkey,customer\n%s,third\n" % key, "--customers-from", w.epoch() + 1000)
        apply("pubkey,customer\n%s,buyer\n" % key)
    return payouts("after.csv").get("error", {}).get("message")


main(test)
