#!/usr/bin/env python3
"""A seller gets a fee recipient of its own. v0.3.0 later sells the validator, with the buyer's recipient, and dates that sale back to
before the seller's began. After the upgrade the payouts must ask, or charge the seller. --control: the present program makes the sale."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.bin = OLD
    w.found()
    [key] = w.create(1, "--customer", "seller")
    first = w.epoch()
    w.pool("policy", key, "--fee-recipient", SELLERS, *GUARDIAN)
    w.await_epoch(w.epoch() + 6)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    w.bin = BIN if CONTROL else OLD
    w.pool("settings", "apply", "sale.csv", "--yes", "--customers-from", first + 2, *GUARDIAN)
    w.bin, last = BIN, w.epoch() + 6
    report = w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0)
    if "Say whose" in report.get("error", {}).get("message", ""):
        return say(report["error"]["message"])
    blocks = w.lab("books", [first, last])["proposals"]
    got = {name: sum(int(p["wei"]) // 10**9 for p in blocks if p["fee_recipient"] == account) for name, account in (("seller", SELLERS), ("buyer", BUYERS))}
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in whole(report)["payouts"]["rows"] if p["role"] == "customer"}
    if not got["seller"]:
        raise SetupFailed("no block has paid the seller")
    if any(own.get(name, 0) != gwei for name, gwei in got.items()):
        return "the accounts got %s, and the payouts charge %s" % (got, own)


main(test)
