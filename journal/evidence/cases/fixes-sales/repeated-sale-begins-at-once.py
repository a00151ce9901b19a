#!/usr/bin/env python3
"""A file sells a validator with its fee recipient, from a far epoch, by --from-epoch. The command is interrupted while it waits
for finality, and is run again. Until that epoch the income must stay the seller's. --control: the first run is not interrupted."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", "0x" + "55" * 20)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, "0x" + "66" * 20))
    sold = w.epoch() + 200
    command = "splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", "--from-epoch", sold, *GUARDIAN
    process = w.start("first", *command)
    if not CONTROL:
        until("the wait for finality", lambda: "final" in w.read("first.log"), 30, 0.05)
        process.send_signal(signal.SIGINT)
    say("exit", process.wait(), w.read("first.log"))
    say("the repeat:", w.run(*command).stdout)
    first = w.epoch() + 1
    report = whole(w.final_report(first, first + 2, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say(w.read("payouts.csv"))
    if "buyer" in totals(report, "customer"):
        return "the sale is due in epoch %d, and epochs %d to %d go to %s" % (sold, first, first + 2, totals(report, "customer"))


main(test)
