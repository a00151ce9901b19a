#!/usr/bin/env python3
"""A top-up's file waits for the multisig. `pool broadcast` of that validator's saved exit, in the same folder, must be held back as
`pool exit` is. --control uses `pool exit`."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1, "--compounding")
    w.pool("exit", "--all", "--save-each", "messages", *GUARDIAN)
    file = top_up(w, key, 1000)
    r = w.show("exit", key, "--yes", *GUARDIAN) if CONTROL else w.show("broadcast", "messages", "--yes")
    if r.returncode or "WARNING" in r.text:
        return None
    until("the exit", lambda: w.validator(key)["status"] != "active_ongoing")
    deposit(w, file)
    w.await_epoch(w.epoch() + 2)
    return "the exit was sent with exit 0 and no word; the validator is %s with %.0f ETH" % (w.validator(key)["status"], ether(w, key))


main(test)
