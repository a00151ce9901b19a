#!/usr/bin/env python3
"""All runs v0.3.0 when a live key is imported. Its client then pauses, and all upgrade, one release at a time. Prints who signs."""
from lib import *


def check(w):
    w.found(PREVIOUS, FIRST)
    keys = w.keystores("keys", 2)
    w.insist(PREVIOUS, *w.importing("keys", FIRST))
    w.stop(FIRST)
    w.start(LAST, FIRST[:1])
    w.upgrade(FIRST[:1])
    w.deposit(*keys)
    elsewhere(w, keys)
    w.wait_epochs(12)
    show(w, NEW, "status", "--dir", "alice")
    elsewhere(w, keys, "--stop")
    w.wait_epochs(2)
    w.start(LAST if CONTROL else PREVIOUS, FIRST[1:])
    signs = attest(w, keys, 10)
    w.stop(FIRST[1:])
    w.start(LAST, FIRST[1:])
    w.upgrade(FIRST[1:])
    w.wait_epochs(2)
    ask(w, NEW, "status")
    return int(signs + attest(w, keys) > 0)


main(check)
