#!/usr/bin/env python3
"""A consolidation is written and never sent: its source is exited instead. A top-up of the target was written meanwhile, and is
credited. Nothing is on its way, so `pool exit` of the target must work, as in v0.4.0. --control writes no consolidation."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 2])
    source, key = w.create(2, "--compounding")
    if not CONTROL:
        w.pool("request", "consolidate", source, "--into", key)
    deposit(w, top_up(w, key, 8))
    w.pool("exit", source, "--yes", *GUARDIAN)
    until("both to be done", lambda: round(ether(w, key)) == 40 and w.validator(source)["status"] != "active_ongoing", 120)
    if w.show("exit", key, "--yes", *GUARDIAN).returncode:
        return "the exit is refused for a top-up that the chain has credited"


main(test)
