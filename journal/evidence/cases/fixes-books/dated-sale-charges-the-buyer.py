#!/usr/bin/env python3
"""A file sells a validator from the next epoch, by --customers-from, and names the buyer's fee recipient. The guardian is at hand,
so that is ordered at once, and begins some epochs later. The seller must be charged what its account gets meanwhile.
--control: the same command without the guardian, which only drafts the recipient. --old: v0.3.0, from SPLITKEY_OLD_BIN."""
from lib import *

SELLERS, BUYERS = "0x" + "55" * 20, "0x" + "66" * 20


def test(w):
    if "--old" in sys.argv:
        w.bin = OLD
    w.found()
    [key] = w.create(1, "--customer", "seller", "--fee-recipient", SELLERS)
    w.await_epoch(w.epoch() + 4)
    w.write("sale.csv", "pubkey,customer,fee_recipient\n%s,buyer,%s\n" % (key, BUYERS))
    first = w.epoch() + 1
    r = w.run("splitkey", "pool", "settings", "apply", "sale.csv", "--dir", "pool", "--yes", "--customers-from", first,
              *([] if CONTROL else GUARDIAN), check=not CONTROL)
    say("exit", r.returncode, r.stdout, r.stderr)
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
