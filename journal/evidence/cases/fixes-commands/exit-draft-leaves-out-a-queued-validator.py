#!/usr/bin/env python3
"""`pool exit --all` goes beyond the delegation, and so becomes a draft, while one validator's deposit is on its way.
That validator is active when the draft is applied. --control: the folder has no delegated key."""
from lib import *


def check(w):
    w.found(4)
    must(w.pool("plan", "--validators", 3))
    deposits = json.load(open(w.path(must(w.pool("create", guardian=True))["deposits"][0]["file"])))
    keys = w.deposit(deposits[:2])
    if not CONTROL:
        must(w.pool("delegate", "--validators", 5, "--exits", 1, guardian=True))
    need(w.attest(keys, 120), "the validators do not attest")
    drafted = show(w.pool("exit", "--all", "--yes"))
    need(drafted["error"] == "needs_guardian", "no draft")
    draft = drafted["doc"]["error"]["file"]
    keys += w.deposit(deposits[2:])
    need(until(lambda: keys[2] in w.on_chain(), 60) and w.attest(keys, 120), "the third validator does not attest")
    must(w.pool("sign", draft, "--yes", guardian=True))
    applied = show(w.pool("apply", draft, "--yes"))
    print("the draft's command lists", [e["state"] for e in drafted["doc"]["exits"]], "and apply", [e["state"] for e in applied["doc"]["exits"]])
    w.await_epoch(w.epoch() + 3)
    states = [w.ask("/eth/v1/beacon/states/head/validators", dict(ids=[key]))["data"][0]["status"] for key in keys]
    print(states)
    return applied["code"] == 0 and "active_ongoing" in states


script(check, slot=1)
