#!/usr/bin/env python3
"""A file sells a validator, and names the buyer's fee recipient. `pool settings apply` is run without the guardian, says so,
and is at once run again with it. --control: only the second run."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    for more in [GUARDIAN] if CONTROL else [[], GUARDIAN]:
        if more and not CONTROL:
            more = [*more, "--customers-from", w.epoch() + 3]
        r = w.run("splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", *more, check=bool(more))
        say("epoch", w.epoch(), "exit", r.returncode, r.stdout, r.stderr)
    say(w.pool("settings", "list"))
    first = w.epoch() + 7
    last = first + 5
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("epochs %d to %d\n%s" % (first, last, w.read("payouts.csv")))
    got = sum(int(p["wei"]) // 10**9 for p in w.lab("books", [first, last])["proposals"] if p["fee_recipient"] == BUYERS)
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if own.get("buyer", 0) != got:
        return "the buyer's account got %d gwei, and the payouts charge %s" % (got, own)


main(test)
