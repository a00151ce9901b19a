#!/usr/bin/env python3
"""A top-up is written while a partial withdrawal is pending. It is sent and credited, and the withdrawal is paid. Nothing is on its
way, so `pool exit` must work, as in v0.4.0. --control has no withdrawal."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 10])
    [key] = w.create(1, "--compounding", "--amount", 100)
    if not CONTROL:
        w.send(w.pool("request", "withdraw", key, "--amount", 10))
    deposit(w, top_up(w, key, 8))
    until("both to be done", lambda: round(ether(w, key)) == (108 if CONTROL else 98), 120)
    w.await_epoch(w.epoch() + 4)
    if w.show("exit", key, "--yes", *GUARDIAN).returncode:
        return "the exit is refused for a top-up that the chain has credited"


main(test)
