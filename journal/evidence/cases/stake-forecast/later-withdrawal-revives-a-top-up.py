#!/usr/bin/env python3
"""A top-up is written, and then a partial withdrawal. The multisig sends both, and both are done. Nothing is on its way, so `pool exit`
must work, as in v0.4.0. --control has no withdrawal."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 2])
    [key] = w.create(1, "--compounding", "--amount", 100)
    file = top_up(w, key, 8)
    if not CONTROL:
        w.send(w.pool("request", "withdraw", key, "--amount", 10))
    deposit(w, file)
    until("both to be done", lambda: round(ether(w, key)) == (108 if CONTROL else 98), 120)
    w.await_epoch(w.epoch() + 3)
    if w.show("exit", key, "--yes", *GUARDIAN).returncode:
        return "the exit is refused for a top-up that the chain has credited"


main(test)
