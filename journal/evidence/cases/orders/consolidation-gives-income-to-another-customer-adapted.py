#!/usr/bin/env python3
"""Two customers' validators share the pool's withdrawal address. `pool request consolidate --all` merges them.
It must refuse or warn, or else the payouts must go on paying both. --control gives both validators one customer.
--izar shows instead that `pool izar plan` chooses such a merger by itself."""
from lib import *


def test(w):
    izar = "--izar" in sys.argv
    w.found(chain=["--izar-after", 5000] if izar else ["--withdrawal-epochs", 2])
    [target] = w.create(1, "--customer", "acme", "--compounding")
    [source] = w.create(1, "--customer", "acme" if CONTROL else "bolt")
    command = ["izar", "plan"] if izar else ["request", "consolidate", "--all", "--into", target]
    r = until("the command", lambda: (r := w.run("splitkey", "pool", *command, "--dir", "pool", check=False)) and say(r.stdout, r.stderr) or (not r.returncode or not CONTROL and "customer" in r.stderr) and r, 40, 5)
    if re.search("customer|bolt", r.stdout + r.stderr):
        return
    if izar:
        say(plan := w.pool("izar", "plan"))
        return not CONTROL and len(plan["targets"]) == 1 and "the plan puts both customers' stake into one validator"
    w.run("devnet", "send", "--chain", w.address, *glob.glob(w.path("pool/requests/*/transactions.json")))
    balance = lambda: int(ask(w.port, "/eth/v1/beacon/states/head/validators/" + target)["data"]["balance"])
    until("the consolidation", lambda: balance() > 63 * 10**9)
    first = w.epoch() + 2
    report = whole(w.final_report(first, first + 5, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    due = {p["name"]: int(p["payout_gwei"]) for p in report["payouts"]["rows"] if p["role"] == "customer"}
    say("the target holds %d gwei, and the customers are due %s" % (balance(), due))
    unpaid = [v["customer"] for v in w.pool("settings", "list")["validators"] if due.get(v["customer"], 0) <= 0]
    if unpaid:
        return "%s still has its stake in the pool, and another customer gets all its income" % unpaid


main(test)
