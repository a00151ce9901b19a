#!/usr/bin/env python3
"""A partial withdrawal waits in the exit queue. A top-up is credited before it is paid, so it has no room yet: Ethereum's sweep takes
all over 2,048, and the withdrawal is paid afterwards all the same. --control has no withdrawal."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 40])
    [key] = w.create(1, "--compounding", "--amount", 2000)
    if not CONTROL:
        w.send(w.pool("request", "withdraw", key, "--amount", 500))
        w.await_epoch(w.epoch() + 2)
    if not (file := top_up(w, key, 400)):
        return None
    deposit(w, file)
    w.await_epoch(w.epoch() + 3)
    say("epoch", w.epoch(), ask(w.port, "/eth/v1/beacon/states/head/pending_partial_withdrawals")["data"])
    if (over := ether(w, key) - 2048) > 1:
        return "%.0f ETH lies over the validator's 2,048 until the withdrawal is due, and the sweep pays that out" % over


main(test)
