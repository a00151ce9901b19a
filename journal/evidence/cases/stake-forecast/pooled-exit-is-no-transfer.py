#!/usr/bin/env python3
"""A block takes 16 exits, so those of a large pool wait in the node's pool for many slots. This folder has just sent one. A
consolidation into that validator, or a top-up, must be refused. --control lets a block take the exit first."""
from lib import *

POOL = "/eth/v1/beacon/pool/voluntary_exits"


def test(w):
    w.found()
    [key] = w.create(1, "--compounding")
    pooled = []

    def hold(path, body):
        if path == POOL and not CONTROL:
            return 200, pooled.append(body) or {} if body else {"data": pooled}
    node = Proxy(w.port, before=hold)
    w.env["SPLITKEY_BEACON"] = node.url
    if w.show("exit", key, "--yes", "--beacon", node.url, *GUARDIAN).returncode or not CONTROL and not pooled:
        raise SetupFailed("the exit")
    w.await_epoch(w.epoch() + 1)
    if not (file := top_up(w, key, 1000)):
        return None
    for exit in pooled:
        request(w.port, "POST", POOL, json.dumps(exit))
    until("the exit", lambda: w.validator(key)["status"] != "active_ongoing")
    deposit(w, file)
    w.await_epoch(w.epoch() + 2)
    return "the top-up was written with exit 0; the validator is %s with %.0f ETH" % (w.validator(key)["status"], ether(w, key))


main(test)
