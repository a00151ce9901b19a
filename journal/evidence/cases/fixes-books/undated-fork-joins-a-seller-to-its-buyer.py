#!/usr/bin/env python3
"""Heze has come, and the pool's node gives Izar no date. bolt's validator is sold to acme from a distant epoch. Izar's plan must keep
the two apart. --control: the node gives Izar's date, which is before the sale."""
from lib import *


def undate(path, body, document):
    if path.endswith("/config/spec"):
        document["data"]["IZAR_FORK_EPOCH"] = str(2**64 - 1)
    elif path.endswith("/config/fork_schedule"):
        document["data"].pop()
    return not CONTROL


def test(w):
    w.found(chain=["--izar-after", 150])
    w.create(1, "--customer", "acme")
    [sold] = w.create(1, "--customer", "bolt")
    w.write("sale.csv", "pubkey,customer\n%s,acme\n" % sold)
    w.pool("settings", "apply", "sale.csv", "--yes", "--customers-from", w.epoch() + 5000)
    plan = w.pool("izar", "plan", "--beacon", Proxy(w.port, None, undate).url)
    say(plan)
    if len(plan["targets"]) != 2:
        return "the plan joins bolt's stake to acme's, 5,000 epochs before the sale"


main(test)
