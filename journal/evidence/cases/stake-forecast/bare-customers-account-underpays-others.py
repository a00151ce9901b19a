#!/usr/bin/env python3
"""The pool changes its fee recipient, and later gives the former one to acme's validator. The payouts ask whose it is, and the owner
answers --customers-account ADDRESS. The other customer's fees, which reached that account while it was the pool's, must not be taken
off its payout, as in v0.4.0. --control uses a new account for acme."""
from lib import *

NEW, OTHER = "0x" + "33" * 20, "0x" + "44" * 20


def test(w):
    w.found()
    [acme] = w.create(1, "--customer", "acme")
    w.create(1, "--customer", "bell")
    first = w.epoch() + 2
    w.await_epoch(first + 6)
    account = OTHER if CONTROL else FEES
    w.pool("policy", "--fee-recipient", NEW, *GUARDIAN)
    w.await_epoch(w.epoch() + 5)
    w.pool("policy", acme, "--fee-recipient", account, *GUARDIAN)
    last = w.epoch() + 10
    whole(w.final_report(first, last, "customer"))
    args = "report", "--from", first, "--to", last, "--payouts", "payouts.csv", "--pool-fee", 5, "--operator-fee", 0
    if not CONTROL:
        w.show(*args)
    r = w.show(*args, "--customers-account", account, "--json")
    if r.returncode:
        return None
    rows = {p["name"]: p for p in json.loads(r.stdout)["payouts"]["rows"]}
    say(rows)
    if int(rows["bell"]["own_recipient_gwei"]):
        return "bell never had an account of its own, and %s gwei are taken off its payout, with exit 0" % rows["bell"]["own_recipient_gwei"]


main(test)
