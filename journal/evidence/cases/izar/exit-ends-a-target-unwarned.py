#!/usr/bin/env python3
"""Three validators are registered for Izar. `pool exit` names the target alone. --control: `pool request exit` does."""
from lib import *


def script(n):
    n.chain(45, "--withdrawal-epochs", 1)
    n.found(FOUR)
    n.create(3)
    n.make_keys()
    n.register()
    target = n.pool_json("izar", "plan")["targets"][0]["pubkey"]
    r = n.pool("request", "exit", target, show=True) if CONTROL else n.pool("exit", target, "--yes", *G, show=True)
    need(n.epoch() < n.izar, "too slow for the fork")
    if "Izar" in r.text:
        return
    need(r.returncode == 0, "refused for another reason")
    n.await_epoch(n.izar + 2)
    accounts = [n.account(i) for i in range(3)]
    say([(a["status"], int(a["balance"]) // ETH, a["validator"]["withdrawable_epoch"]) for a in accounts])
    if not any(a["status"] == "active_ongoing" for a in accounts):
        return "the exit of one validator has had the fork exit all three, with no warning"


main(script)
