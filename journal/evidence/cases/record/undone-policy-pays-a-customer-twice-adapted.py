#!/usr/bin/env python3
"""A customer's fee recipient is first ordered for the whole pool by mistake, and undone at once. --control makes no mistake."""
from lib import *

ACME = "0x" + "77" * 20


def check(w):
    w.found(4)
    key = w.create(1, "--customer", "acme")[0]
    w.create(1, "--customer", "zed")
    if not CONTROL:
        must(w.pool("policy", "--fee-recipient", ACME, guardian=True))
        must(w.pool("policy", "--fee-recipient", FEES, guardian=True))
    must(w.pool("policy", key, "--fee-recipient", ACME, guardian=True))
    span = w.epoch() + 4, w.epoch() + 8
    w.await_epoch(span[1] + 5)
    blocks = [p for p in w.ask("/lab/books", span)["proposals"] if p["source"] and p["fee_recipient"] == ACME]
    need({int(p["validator"]) for p in blocks} == {0}, "acme's account got another's block, or none")
    sent = sum(int(p["wei"]) // 10 ** 9 for p in blocks)
    report = show(w.pool("report", "--from", span[0], "--to", span[1], "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0,
                         *([] if CONTROL else ["--customers-account", ACME])))
    row = next(r for r in must(report)["payouts"]["rows"] if r["name"] == "acme")
    print(f"The chain has sent {sent} gwei to acme's own account. The payouts say: {row}")
    return int(row["own_recipient_gwei"]) != sent


script(check, slot=1, slots_per_epoch=3)
