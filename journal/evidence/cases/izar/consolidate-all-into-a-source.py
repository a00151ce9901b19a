#!/usr/bin/env python3
"""Three validators are registered for Izar: one target, and two sources. The pool consolidates --all into one of the sources.
That ends the only key, so it must be refused. --control: the same two validators are named, in place of --all."""
from lib import *


def script(n):
    n.chain(62, "--withdrawal-epochs", 1)
    n.found(FOUR)
    keys = n.create(3)
    n.make_keys()
    n.register()
    heir = keys[n.pool_json("izar", "plan")["targets"][0]["sources"][0]]
    compound = n.pool("request", "compound", heir, must=True)
    if "Wrote" in compound.text:
        n.send(compound)
        n.await_epoch(n.epoch() + 2)
    named = [k for k in keys if k != heir] if CONTROL else ["--all"]
    r = n.pool("request", "consolidate", *named, "--into", heir, show=True)
    if r.returncode:
        need("Izar" in r.text, "refused for another reason")
        return
    n.send(r)
    n.await_epoch(n.epoch() + 3)
    n.pool("izar", "check", show=True)
    need(n.epoch() < n.izar, "too slow for the fork")
    n.await_epoch(n.izar + 6)
    accounts = [n.account(i) for i in range(3)]
    say([(a["status"], int(a["balance"]) // ETH) for a in accounts])
    if not any(a["status"] == "active_ongoing" for a in accounts):
        return "the command ended the pool's only target with no warning, and the fork exited all of the stake"


main(script)
