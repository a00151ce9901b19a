#!/usr/bin/env python3
"""A file sells a validator from the next epoch, by --customers-from, and names the buyer's fee recipient. The command is
interrupted while it waits for finality, and is run again. The seller must be charged what its account gets until the new one begins.
--control: the first run is not interrupted."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    w.await_epoch(w.epoch() + 4)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    first = w.epoch() + 1
    command = "splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", "--customers-from", first, *GUARDIAN
    process = w.start("first", *command)
    if not CONTROL:
        until("the wait for finality", lambda: "final" in w.read("first.log"), 30, 0.05)
        process.send_signal(signal.SIGINT)
    say("exit", process.wait(), w.read("first.log"))
    r = w.run(*command)
    say("the repeat:", r.stdout, r.stderr)
    last = first + 7
    report = whole(w.final_report(first, last, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say("epochs %d to %d\n%s" % (first, last, w.read("payouts.csv")))
    blocks = w.lab("books", [first, last])["proposals"]
    got = {name: sum(int(p["wei"]) // 10**9 for p in blocks if p["fee_recipient"] == account) for name, account in (("seller", SELLERS), ("buyer", BUYERS))}
    own = {p["name"]: int(p["own_recipient_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if not got["seller"]:
        raise SetupFailed("no block has paid the seller")
    if any(own.get(name, 0) != gwei for name, gwei in got.items()):
        return "the accounts got %s, and the payouts charge %s" % (got, own)


main(test)
