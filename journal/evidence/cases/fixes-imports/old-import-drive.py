#!/usr/bin/env python3
"""v0.2.0 imports keys, and the pool migrates. A second pool tries to import them, before and after a stop."""
from slashlib import *


def check(w):
    w.found(OLD, FIRST)
    keys = w.keystores("keys", 4)
    w.copy("keys", "owners-keys")
    if not CONTROL:
        w.insist(OLD, *w.importing("keys", FIRST))
    w.upgrade(FIRST)
    w.migrate()
    w.use_home("owner")
    node = Node(w)
    w.found(NEW, SECOND, dir="other", flags=("--beacon", node.url))
    w.pool(NEW, *w.importing("owners-keys", SECOND), dir="other", must=False)
    w.deposit(*keys)
    w.await_votes(keys)
    say(w.pool(NEW, "stop", *glob.glob(w.path("keys", "*.json")), "--keystore-password-file", "keystore.password", "--export", "h.json", "--yes").stdout)
    w.pool(NEW, *w.importing("owners-keys", SECOND, "h.json"), dir="other")
    node.late = True
    w.await_votes(keys)
    return w.verdict(3)


main(check)
