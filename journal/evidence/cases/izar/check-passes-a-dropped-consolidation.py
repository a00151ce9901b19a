#!/usr/bin/env python3
"""Of three validators, the pool consolidates the last into the second, which takes the chain 256 epochs. It then follows the
four steps for Izar, and the plan makes the first its target. --control: the consolidation goes into the first."""
from lib import *


def script(n):
    n.chain(58)
    n.found(FOUR)
    keys = n.create(3)
    n.send(n.pool("request", "compound", "--all", must=True))
    n.await_epoch(n.epoch() + 3)
    n.send(n.pool("request", "consolidate", keys[2], "--into", keys[0 if CONTROL else 1], must=True))
    need(within(30, lambda: n.account(2)["status"] != "active_ongoing"), "the chain ignored the consolidation")
    n.pool("izar", "plan", show=True)
    n.make_keys()
    n.register()
    n.await_epoch(n.izar - 4)
    planned = sum(int(t["planned_gwei"]) for t in n.pool_json("izar", "plan")["targets"]) // ETH
    check = n.pool("izar", "check", show=True)
    n.pool("status", show=True)
    need(n.epoch() < n.izar, "too slow for the fork")
    n.await_epoch(n.izar + 2)
    accounts = [n.account(i) for i in range(3)]
    say([(a["status"], int(a["balance"]) // ETH, a["validator"]["withdrawable_epoch"]) for a in accounts])
    staked = sum(int(a["balance"]) for a in accounts if a["status"] == "active_ongoing") // ETH
    if check.returncode == 0 and staked < planned - 1:
        return f"the plan said {planned} ETH and check passed, but only {staked} ETH have crossed"


main(script)
