#!/usr/bin/env python3
"""A top-up's file waits for the multisig while a consolidation into the same validator ends. A second top-up that does not fit
beside the first must be refused. --control asks for it before the consolidation is sent."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 2])
    sources = w.outsiders(1, 2)
    w.write("old.txt", "\n".join(sources))
    [target] = w.create(1, "--compounding", "--amount", 1900)
    consolidation = w.pool("request", "consolidate", "--outside", "old.txt", "--into", target)
    if not (first := top_up(w, target, 60)):
        raise SetupFailed("the first top-up fits")
    if not CONTROL:
        w.send(consolidation)
        until("the consolidations", lambda: ether(w, target) > 1963, 120)
    if not (second := top_up(w, target, 80)):
        return None
    deposit(w, first), deposit(w, second)
    w.await_epoch(w.epoch() + 3)
    if (over := ether(w, target) - 2048) > 1:
        return "both files were written with exit 0, and %.0f ETH lies over the validator's 2,048" % over


main(test)
