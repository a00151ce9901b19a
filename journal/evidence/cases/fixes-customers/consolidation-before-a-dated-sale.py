#!/usr/bin/env python3
"""bolt's validator is sold to acme from a later epoch, such as the next month's first. It is consolidated into acme's today.
The command must refuse, or bolt must be paid until the sale. --control: there is no sale."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 2])
    [target] = w.create(1, "--customer", "acme", "--compounding")
    [source] = w.create(1, "--customer", "bolt")
    sold = w.epoch() + 1000
    if not CONTROL:
        w.write("sale.csv", "pubkey,customer\n%s,acme\n" % source)
        w.pool("settings", "apply", "sale.csv", "--yes", "--customers-from", sold)
    ask_for = lambda: w.run("splitkey", "pool", "request", "consolidate", "--all", "--into", target, "--dir", "pool", check=False)
    r = until("the command", lambda: (r := ask_for()) and "long enough" not in r.stdout + r.stderr and r, 60, 3)
    say(r.stdout, r.stderr)
    if "customer" in r.stdout + r.stderr:
        return
    w.run("devnet", "send", "--chain", w.address, *glob.glob(w.path("pool/requests/*/transactions.json")))
    until("the consolidation", lambda: int(ask(w.port, "/eth/v1/beacon/states/head/validators/" + target)["data"]["balance"]) > 63 * 10**9)
    first = w.epoch() + 2
    report = whole(w.final_report(first, first + 3, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    due = {p["name"]: int(p["payout_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    if due.get("bolt", 0) <= 0:
        return "the stake is bolt's until epoch %d, but epochs %d to %d pay %s" % (sold, first, first + 3, due)


main(test)
