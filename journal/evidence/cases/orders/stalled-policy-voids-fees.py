#!/usr/bin/env python3
"""The pool changes its fee recipient while nothing finalises. The members go on paying its former account, as they should.
Those fees are the pool's, so the report must have them. --control lets the chain finalise. --own gives one validator a recipient instead."""
from lib import *


def test(w):
    w.found(nodes=w.execution_proxy)
    [key] = w.create(1, "--customer", "acme")
    if not CONTROL:
        w.stall()
    first = w.epoch() + 7
    last = first + 11
    command = w.start("policy", "splitkey", "pool", "policy", "--dir", "pool", *([key] if "--own" in sys.argv else []),
                      "--fee-recipient", "0x" + "33" * 20, "--from-epoch", first, *GUARDIAN)
    w.await_epoch(last + 1)
    w.final = None
    if command.wait(90):
        raise SetupFailed(w.read("policy.log"))
    report = whole(w.final_report(first, last, "validator", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("the blocks paid", [p["fee_recipient"][:4] for p in w.lab("books", [first, last])["proposals"] if int(p["wei"])])
    say(len(report.get("unpaid_blocks", [])), "blocks are called unpaid\n" + w.read("payouts.csv"))
    if OLD:
        w.bin = OLD
        w.second_folder()
        say("v0.3.0 differs from the chain in:", w.differences(whole(w.final_report(first, last, "validator", folder="second"))))
    return "; ".join(w.differences(report))


main(test)
